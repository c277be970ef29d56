package replication

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// HearShipment notes where the twin's shipments come from.
func (m *Merger) HearShipment(from actor.Addr) {
	m.sender = from
	m.shipmentAt = m.Uptime()
}

// Sender returns the twin's leader, and whether that has shipped to this leader at all.
func (m *Merger) Sender() (_ actor.Addr, known bool) { return m.sender, m.sender.Node != "" }

// ReceiptDue reports whether the Sender is owed a receipt that it has not asked for.
func (m *Merger) ReceiptDue(every time.Duration) bool {
	now := m.Uptime()
	progressed := m.backlog.draining && m.Applied.TwinClosed() > m.replied
	return m.shipmentAt > 0 && (now-m.shipmentAt < timing.LinkSilence || m.queuedBytes > 0) && (progressed || now-m.repliedAt >= every)
}

// Receipt acknowledges the twin's log: how far it has come in, and how far its merge is committed. lag is that of this region's ranges.
func (m *Merger) Receipt(lag event.Millis) *shardpb.Receipt {
	m.repliedAt = m.Uptime()
	m.replied = m.Applied.TwinClosed()
	if m.Readers.Strained(m.Tip.Pairing().GetIncarnation()) { // the ranges are about to stop for their checkpoints
		lag = max(lag, timing.Overloaded)
	}
	return &shardpb.Receipt{Merged: int64(m.replied), Received: int64(m.received), Lag: int64(lag), Seeded: int64(m.Applied.Seeded())}
}
