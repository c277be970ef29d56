package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

func (f *fakeCluster) expressCalls() (calls int64) {
	f.each(0, func(n *fakeNode) { calls += n.expressCalls.Load() })
	return calls
}

// sendToAll sends a batch of each of enough sources to reach every node.
func sendToAll(ctx context.Context, t *testing.T, c *client.Client, seq uint64) {
	acks := make(chan error, 20)
	for i := range cap(acks) {
		batch := client.Batch{Source: fmt.Sprint(i), FirstSeq: seq, Events: someEvents(1)}
		if err := c.SendAsync(ctx, batch, func(_ client.Ack, err error) { acks <- err }); err != nil {
			t.Fatal(err)
		}
	}
	for range cap(acks) {
		if err := <-acks; err != nil {
			t.Fatal(err)
		}
	}
}

func TestSendGoesAroundAFaultOnAnExpressConnection(t *testing.T) {
	for name, fault := range map[string]func(*fakeNode){"dead": (*fakeNode).kill, "frozen": func(n *fakeNode) { n.frozen.Store(true) },
		"useless": func(n *fakeNode) { n.refusal.Store(new(client.Unavailable)) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f, c := dial(t, client.Config{Patience: time.Second})
			victim, seq := f.regions[0][0], uint64(0)
			for ; victim.expressCalls.Load() < 3; seq++ {
				sendToAll(ctx, t, c, seq)
			}
			fault(victim)
			if sendToAll(ctx, t, c, seq); f.stored() != 20*int(seq+1) || f.sends(1) > 0 {
				t.Errorf("%d events were stored in %d rounds, with %d requests to the twin", f.stored(), seq+1, f.sends(1))
			}
		})
	}
}

func TestANodeThatWontUpgradeIsAskedOnce(t *testing.T) {
	ctx, f, _ := dial(t, patient)
	f.onlyHTTP.Store(true)
	c := must(client.Dial(ctx, client.Config{URLs: []string{f.regions[0][0].server.URL}, Patience: time.Minute}))
	defer c.Close()
	const rounds, others = 15, 12 // upgrades, and routes for two clients
	for seq := range uint64(rounds) {
		sendToAll(ctx, t, c, seq)
	}
	if extra := f.requests.Load() - f.sends(0); f.stored() != 20*rounds || extra > 2*others || f.expressCalls() > others {
		t.Errorf("%d events were stored, with %d requests that weren't writes", f.stored(), extra)
	}
}

func TestClientsWriteOnOneBeat(t *testing.T) {
	const beat = 2 * time.Second
	ctx, _, c := dial(t, client.Config{Patience: time.Minute, GatherWrites: beat})
	next := client.Millis(time.Now().UnixMilli()/beat.Milliseconds()+1) * client.Millis(beat.Milliseconds())
	if ack := must(c.Send(ctx, client.Batch{Source: "s", Events: someEvents(5000)})); ack.Commit < next-1 {
		t.Errorf("a write came %d ms before the beat", next-ack.Commit)
	}
}
