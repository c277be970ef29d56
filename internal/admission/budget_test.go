package admission

import (
	"fmt"
	"strings"
	"testing"
)

func fill(b *Budget, c Client) (held int) {
	for n := 1 << 20; n > 0; n /= 2 {
		for b.Take(c, n) == nil {
			held += n
		}
	}
	return held
}

func TestGreedyClientsLeaveRoomForTheNext(t *testing.T) {
	const limit = 256 << 20
	b := NewBudget("memory", limit)
	if held := fill(b, "first"); held != limit/2 {
		t.Errorf("a client that is alone got %d", held)
	}
	if refused := b.Take("first", 1); refused.Resource != "memory" || !strings.Contains(refused.Message, "first") {
		t.Errorf("refused with %+v", refused)
	}
	for k := 2; k <= 50; k++ {
		if fill(b, Client(fmt.Sprint(k))); limit-b.Used() < int64(limit/(k+2)) {
			t.Fatalf("%d greedy clients left %d", k, limit-b.Used())
		}
	}
	if refused := b.Take("ordinary", 64<<10); refused != nil {
		t.Error(refused)
	}
}

func TestManySmallHoldersDoNotShrinkALargeOnesShare(t *testing.T) {
	b := NewBudget("memory", 1<<20)
	for i := range 1000 {
		b.Take(Client(fmt.Sprint(i)), 10)
	}
	held := fill(b, "large")
	if held < 500_000 {
		t.Errorf("it got %d", held)
	}
	if b.Give("large", held); b.Used() != 10_000 || len(b.held) != 1000 {
		t.Errorf("%d are left, of %d clients", b.Used(), len(b.held))
	}
}
