package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// A Control is the harness's handle on one node: the path of its fault file.
// Calls on one Control must not overlap.
type Control string

// Update changes the node's faults. They outlive a restart of the node.
func (c Control) Update(change func(*Faults)) error {
	return c.rewrite(func(next *order) { change(&next.Faults) })
}

func (c Control) rewrite(change func(*order)) error {
	var next order
	if err := readJSON(string(c), &next); err != nil {
		return err
	}
	next.Serial++
	change(&next)
	return writeJSON(string(c), next)
}

// Apply is Update, and then waits until the node obeys.
func (c Control) Apply(ctx context.Context, change func(*Faults)) error {
	if err := c.Update(change); err != nil {
		return err
	}
	return c.await(ctx, "read its fault file", func(receipt) bool { return true })
}

// Await waits until the latest faults have had the given effect on the node.
func (c Control) Await(ctx context.Context, effect Effect) error {
	return c.await(ctx, "report "+string(effect), func(r receipt) bool { return r.Effects[effect] })
}

func (c Control) await(ctx context.Context, what string, enough func(receipt) bool) error {
	var sent order
	if err := readJSON(string(c), &sent); err != nil {
		return err
	}
	for {
		var got receipt
		if err := readJSON(receiptPath(string(c)), &got); err != nil {
			return err
		}
		if got.Serial == sent.Serial && enough(got) {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the node behind %s did not %s: %w", c, what, ctx.Err())
		case <-time.After(pollEvery):
		}
	}
}

// Reboot has a killed node find, when it starts, that its machine has booted since.
func (c Control) Reboot() error { return c.rewrite(func(next *order) { next.Boots++ }) }

// LosePower is Reboot, and does to the node's data directory what a power cut might
// have done: unsynced bytes are dropped or torn, and the latest names that no
// sync of their directory covered are undone.
func (c Control) LosePower(dataDir string, random *rand.Rand) (Loss, error) {
	if err := c.Reboot(); err != nil {
		return Loss{}, err
	}
	return ledgerOf(string(c)).losePower(dataDir, random)
}

// ForgetUnsynced takes all that a dead node wrote to be durable. Call it after
// replacing the node's data directory.
func (c Control) ForgetUnsynced() error {
	return ledgerOf(string(c)).reset()
}
