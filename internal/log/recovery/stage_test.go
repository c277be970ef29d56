package recovery

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// leader is a Stage on a log of its own.
type leader struct {
	*Stage
	log *ledgertest.Log
}

// admitted returns a leader whose life, like the twin's, is admitted. Each life is numbered as its log's incarnation.
func admitted(t *testing.T, region event.Region) *leader {
	log := ledgertest.Open(t, region)
	pairing := log.Tip.Pairing()
	e := log.Next()
	e.Recovery = &recoverypb.State{Life: pairing.Incarnation, Stage: Admitted, Record: &recoverypb.Record{Life: pairing.TwinIncarnation}}
	log.Append(t, e)
	return &leader{NewStage(log.View, Origin{Life: pairing.Incarnation}, ledger.Elections{}), log}
}

func (l *leader) greet(twin *leader) bool { return twin.Hear("a", l.Greeting(0, ledger.Latest{}), 0) }

func (l *leader) commit(t *testing.T, elections ledger.Elections) *shardpb.Entry {
	e := l.log.Next()
	l.Record(e, elections, 0)
	l.Seal(e)
	l.log.Append(t, e)
	return e
}

func TestLogsExchangeOnlyWithTheRecordedTwin(t *testing.T) {
	east := admitted(t, event.East)
	west := admitted(t, event.West)
	if east.Exchanging() || !west.greet(east) || !east.Exchanging() {
		t.Fatal("the logs must exchange once they have greeted, and no sooner")
	}
	stranger := west.Greeting(0, ledger.Latest{})
	stranger.Pairing = &shardpb.Pairing{Incarnation: 99}
	if east.Hear("a", stranger, 0) || east.Mismatch() != TwinLost || east.Unpaired() != nil {
		t.Fatalf("a twin on empty disks was heard, or stops the log: %q, %v", east.Mismatch(), east.Unpaired())
	}
}

func TestTheEntryThatRecordsAnUncleanElectionMarksTheHole(t *testing.T) {
	east := admitted(t, event.East)
	confirmed := east.log.Next()
	confirmed.TwinSaw = int64(east.Tip.Closed())
	east.log.Append(t, confirmed)
	before := east.Tip.Pairing()
	unclean := ledger.Elections{Unclean: 1, Era: 4}
	east.Stage = NewStage(east.View, Origin{Life: 50}, unclean)
	e := east.commit(t, unclean)
	if p := e.Pairing; p.GetOverriddenAt() != e.Closed || p.GetIntactThrough() != confirmed.TwinSaw || before.OverriddenAt != 0 {
		t.Fatalf("the entry has %v, and the earlier one %v", p, before)
	}
	if !east.Dormant() || !east.History.Extent().Integrity.MayLackEvents() {
		t.Fatal("the new life serves, or the ranges aren't told")
	}
	ledgertest.WantPanic(t, "a shared pairing", func() { east.Seal(&shardpb.Entry{Pairing: east.Tip.Pairing()}) })
}

func TestALogStartsOverOnlyOnceTheTwinHasAllOfIt(t *testing.T) {
	east := admitted(t, event.East)
	admitted(t, event.West).greet(east)
	east.log.Accept(t, ledgertest.Span("s", 0, 3))
	b := Backlog{Linked: true, TwinMerges: true, Acked: east.Applied.Closed() - 1}
	drain := &shardpb.Order{What: &shardpb.Order_Drain{Drain: true}}
	startOver := &shardpb.Order{What: &shardpb.Order_StartOver{StartOver: true}}
	if p := east.Prepare(drain, Inputs{}, b, false, 3); p.Done || !east.Draining() {
		t.Fatalf("the drain began with %+v", p)
	}
	b.Acked = event.Millis(east.commit(t, ledger.Elections{}).Closed)
	waiting := b
	waiting.Waiting = true
	behind := b
	behind.Acked -= 2 * ledger.Millis(timing.Beat)
	for _, lacking := range []Backlog{waiting, behind} {
		if p := east.Prepare(startOver, Inputs{}, lacking, false, 3); p.StartOver || p.Refused == "" {
			t.Errorf("with %+v the order gives %+v", lacking, p)
		}
	}
	if p := east.Prepare(startOver, Inputs{}, b, false, 3); !p.StartOver {
		t.Fatalf("a drained log gives %+v", p)
	}
	if e := east.StartOver(b.Acked); !east.Tip.StartsOver(e) || !e.Pairing.AwaitsRefill {
		t.Fatalf("the log starts over with %v", e)
	}
}

// An operator sees the refusal of whichever log answers first, so in a cut they must all give the same.
func TestEveryLogGivesOneReasonAgainstARebuildInACut(t *testing.T) {
	drain := &shardpb.Order{What: &shardpb.Order_Drain{Drain: true}}
	refusal := func(l *leader) string { return l.Prepare(drain, Inputs{Voters: 3}, Backlog{}, false, 3).Refused }
	want := refusal(admitted(t, event.East))
	refused := admitted(t, event.East)
	refused.life.Refuse(new(recoverypb.Refusal))
	dormant := admitted(t, event.East)
	dormant.Stage = NewStage(dormant.View, Origin{Life: 50}, ledger.Elections{})
	if want == "" || refusal(refused) != want || refusal(dormant) != want {
		t.Errorf("an admitted log says %q, a refused one %q, and a dormant one %q", want, refusal(refused), refusal(dormant))
	}
	admitted(t, event.West).greet(dormant)
	if got := refusal(dormant); got != dormant.WhyDormant(Inputs{Voters: 3}) {
		t.Errorf("with the link up, a dormant log says %q", got)
	}
}

func TestARefusedLogReplaysItsTailAndTheTwinAnswersAfterTheLastEntry(t *testing.T) {
	east := admitted(t, event.East)
	west := admitted(t, event.West)
	east.log.Accept(t, ledgertest.Span("s", 0, 3))
	west.greet(east)
	east.life.Refuse(new(recoverypb.Refusal))
	east.commit(t, ledger.Elections{})
	read := east.NextTailRead()
	east.History.Fill(read.Shipment, event.Millis(read.Shipment.After))
	east.FinishTailRead(read)
	_, tail := east.TailOffer()
	tail.Greeting = east.Greeting(0, ledger.Latest{})

	entries, _ := west.TakeTail(east.Self(), tail, 7)
	again, _ := west.TakeTail(east.Self(), tail, 7)
	if len(entries) != 2 || ledgertest.Count(entries[0].Spans) != 3 || entries[0].Closed != 7 || again != nil {
		t.Fatalf("the west took %v, or took it twice", entries)
	}
	if early := west.MergedTail(&shardpb.Merged{Fresh: entries[0].Spans}, false); early != nil || east.TailReplayed() {
		t.Fatalf("the west answered %v before the last entry", early)
	}
	receipt := west.MergedTail(new(shardpb.Merged), false)[0].Body.(*shardpb.Receipt)
	if !east.HearTailReceipt(receipt) || !east.TailReplayed() || !west.life.State().Record.Outdated {
		t.Fatalf("after %v the tail is not replayed, or the east's other lives still count", receipt)
	}
}

// The survivor's greeting from before it adopted the new log arrives after the one that admits the life.
func TestARefillDeclaresItsGapThoughALateGreetingComesLast(t *testing.T) {
	log := ledgertest.Empty(t, event.West)
	log.Append(t, &shardpb.Entry{Pairing: &shardpb.Pairing{Incarnation: 7, TwinIncarnation: 1, Phase: shardpb.Phase_PHASE_SEEDING, ShadowFrom: 2000}})
	west := NewStage(log.View, Origin{Life: 70}, ledger.Elections{})
	late := admitted(t, event.East).Greeting(1000, ledger.Latest{})
	admitting := proto.CloneOf(late)
	admitting.Pairing.TwinIncarnation = 7
	admitting.Pairing.TwinRebuiltAt = 2000
	admitting.Recovery.Record.Life = 70
	west.Hear("a", admitting, 0)
	west.Hear("a", late, 0)
	west.AdvanceUntimed(Inputs{Voters: 3})
	if s := west.life.State(); s.Stage != Admitted || len(s.Gaps) != 1 || s.Gaps[0].AfterMs != 1000 {
		t.Fatalf("the refill's life is %v", s)
	}
}

func TestALogOwesItsTwinsLostPricesThoughAnotherIncarnationGreetsLast(t *testing.T) {
	east := admitted(t, event.East)
	forgetful := proto.CloneOf(admitted(t, event.West).Greeting(0, ledger.Latest{}))
	forgetful.Pairing.Forgot = shardpb.Loss_LOSS_PRICES
	forgetful.Pairing.OverriddenAt = 2000
	stranger := proto.CloneOf(forgetful)
	stranger.Pairing = &shardpb.Pairing{Incarnation: 99}
	east.Hear("a", forgetful, 0)
	east.Hear("b", stranger, 0)
	if east.pricesReturned(0) {
		t.Fatal("the log could start over with prices that the twin has lost")
	}
}

func TestOnlyAnEmptyLogIsFoundedAgain(t *testing.T) {
	for _, c := range []struct {
		name  string
		shard event.Shard
		edit  func(ours *shardpb.Entry, theirs *shardpb.Pairing)
		want  bool
	}{
		{"an uncounted log", 1, func(*shardpb.Entry, *shardpb.Pairing) {}, true},
		{"an unopened founding log", 0, func(e *shardpb.Entry, _ *shardpb.Pairing) { e.Pairing.Phase = shardpb.Phase_PHASE_PAIRING }, true},
		{"an open founding log", 0, func(*shardpb.Entry, *shardpb.Pairing) {}, false},
		{"a counted log", 1, func(e *shardpb.Entry, _ *shardpb.Pairing) { e.Pairing.CountedLife = 1 }, false},
		{"a refilled log", 1, func(e *shardpb.Entry, _ *shardpb.Pairing) { e.Pairing.ShadowFrom = 1 }, false},
		{"a log whose twin is open", 1, func(_ *shardpb.Entry, p *shardpb.Pairing) { p.Phase = shardpb.Phase_PHASE_OPEN }, false},
		{"a log whose twin awaits a refill", 1, func(_ *shardpb.Entry, p *shardpb.Pairing) { p.AwaitsRefill = true }, false},
	} {
		log := ledgertest.Empty(t, event.East)
		log.Env = renumbered{log.Env, c.shard}
		theirs := &shardpb.Pairing{Incarnation: 2, TwinIncarnation: 1}
		e := log.Next()
		e.Pairing = &shardpb.Pairing{Incarnation: 1, TwinIncarnation: 2, Phase: shardpb.Phase_PHASE_OPEN}
		c.edit(e, theirs)
		log.Append(t, e)
		east := NewStage(log.View, Origin{Life: 1}, ledger.Elections{})
		ofLostLife := &recoverypb.Greeting{Life: 2, Record: &recoverypb.Record{Life: 9}}
		east.Hear("a", &shardpb.Greeting{Settings: east.settings, Pairing: theirs, Recovery: ofLostLife}, 0)
		if east.life.Stage() != Refused || east.FoundingFailed() != c.want {
			t.Errorf("%s is at %v, and FoundingFailed gives %v", c.name, east.life.Stage(), east.FoundingFailed())
		} else if !c.want {
			ledgertest.WantPanic(t, c.name, func() { east.Refound() })
		} else if e := east.Refound(); !east.Tip.StartsOver(e) || e.Pairing.AwaitsRefill || east.life.Stage() != Dormant {
			t.Errorf("%s is founded again with %v", c.name, e)
		}
	}
}

// renumbered is the Env of another shard's log.
type renumbered struct {
	ledger.Env
	shard event.Shard
}

func (e renumbered) Self() actor.Addr { return e.Env.Self().Sibling(actor.Log, e.shard) }

func TestALogThatOldDisksHaveDisownedStillOpensAlone(t *testing.T) {
	log := ledgertest.Empty(t, event.East)
	east := &leader{NewStage(log.View, Origin{Life: 50}, ledger.Elections{}), log}
	step := func() *shardpb.Pairing {
		e := log.Next()
		e.Pairing = east.NextPairing()
		east.Seal(e)
		log.Append(t, e)
		return east.Tip.Pairing()
	}
	step()
	old := admitted(t, event.West)
	old.greet(east)
	if p := step(); !p.AwaitsRefill {
		t.Fatalf("the log isn't disowned: %v", p)
	}
	east.HearCount(&shardpb.ShardCount{Own: uint32(east.Self().Shard), RebuiltAt: 100, TwinSuperseded: true})
	if p := step(); !supersedes(p, old.Tip.Pairing()) {
		t.Fatalf("the log doesn't supersede its twin: %v", p)
	}
}
