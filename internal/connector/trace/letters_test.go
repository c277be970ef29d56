package trace

import (
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestARecordWithSeveralEventsIsOneDeadLetter(t *testing.T) {
	const text = "at,cell,id\n1801402200,892a100d2c3ffff,x\n1801402200,892a100d2c3ffff,y\n1801402200,892a100d2c3ffff,1\n"
	var letters strings.Builder
	load := wayOf("events: {a: {}, b: {kind: {always: DRIVER_BUSY}}}").Load
	load.DeadLetters, load.Grid = &letters, event.Grid{Resolution: 9}
	if survey := must(load.Check(t.Context(), fileOf(text))); survey.Misfits != 2 || survey.Events != 2 || strings.Count(letters.String(), "\n") != 2 {
		t.Errorf("send finds %d misfits and %d events, and writes:\n%s", survey.Misfits, survey.Events, &letters)
	}
	var misfits int
	for _, err := range Read(strings.NewReader(text), load.Mapping, load.Grid) {
		if err != nil {
			misfits++
		}
	}
	if misfits != 2 {
		t.Errorf("backtest is given %d misfits of 2", misfits)
	}
}
