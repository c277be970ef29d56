package recovery

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A tail's event is merged only if this region has the same name for its number, since a declaration that is under way
// could be given a number that has none. The node may be behind log 0, or log 0 may be about to take the tail's own catalog.
// So a tail with more names than the node's waits for log 0's answer, and then for as long as the twin's nodes may take to start.

// namesWait is a leader's state in that.
type namesWait struct {
	ofLogZero *registerpb.Numbers      // nil until log 0 has answered
	until     map[uint64]time.Duration // by the life or incarnation of each log that has waited
}

func (s *Stage) awaitsNames(m *memory, life uint64) bool {
	if len(m.tailNames.GetSignals()) <= len(m.names.Signals) && len(m.tailNames.GetProducts()) <= len(m.names.Products) {
		return false
	}
	if s.names.until == nil {
		s.names.until = map[uint64]time.Duration{}
	}
	if s.names.until[life] == 0 || s.names.ofLogZero == nil {
		s.names.ofLogZero, s.names.until[life] = nil, s.Uptime()+timing.Restart
	}
	return s.Uptime() < s.names.until[life]
}

// AskNames returns the questions to log 0.
func (s *Stage) AskNames() (questions []ledger.Message) {
	for _, node := range s.Plan.Local.LogNodes(register.Shard) {
		questions = append(questions, ledger.Message{To: s.Self().Sibling(actor.Log, register.Shard).At(node), Body: new(registerpb.NumbersQuery)})
	}
	return questions
}

// AnswerNames is log 0's side of AskNames. Any other log gives log 0 the names under which it has taken events. A dormant log answers too.
func (s *Stage) AnswerNames(from actor.Addr) ledger.Message {
	if s.Self().Shard != register.Shard {
		return ledger.Message{To: from, Body: catalog.JoinNumbers(s.Applied.Recovery().GetNumbers(), nil)}
	}
	return ledger.Message{To: from, Body: catalog.NumbersOf(catalog.Settings(s.Applied.Register(), s.Cluster), 0, 0)}
}

// HearNames takes log 0's answer.
func (s *Stage) HearNames(names *registerpb.Numbers) { s.names.ofLogZero = names }
