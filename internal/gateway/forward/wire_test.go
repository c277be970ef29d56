package forward

import (
	"reflect"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func TestQuotesCrossToAPeerWhole(t *testing.T) {
	full := Quote{Region: event.West, Node: "west-1"}
	full.Cell, full.Value, full.Previous, full.Demand, full.Supply, full.Epoch, full.Version = 0x892a100d2c3ffff, 120, 110, 3, 4, 5, 6
	full.Label = "control"
	full.Published, full.Watermark, full.Policy, full.Cap, full.AsOf, full.Receipt = 7, 8, 9, 1<<63, 13, "first"
	refused := Quote{Region: event.West, Node: "west-1", Refused: refusal.New(refusal.NotOwner, "not ours")}
	last := full
	last.Receipt = "second"
	want := []Quote{full, refused, last}

	sent := EncodeQuotes(want, "west-1")
	if got, err := DecodeQuotes(sent, event.West); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	sent.Receipts = sent.Receipts[1:]
	if _, err := DecodeQuotes(sent, event.West); err == nil {
		t.Error("a receipt that was cut short was taken")
	}
	sent.Numbers = sent.Numbers[:numbersPerQuote-1]
	if _, err := DecodeQuotes(sent, event.West); err == nil {
		t.Error("a part of a quote was taken")
	}
}
