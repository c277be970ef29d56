package record

// A Signal is as it is declared.
type Signal struct {
	Name string   `json:"name"`
	Keep []string `json:"keep"`
}

// DeclaredSignals are those that a run declares on a cluster of its own, in the order of BySignal.List.
var DeclaredSignals = [...]Signal{{"eta", []string{"count", "sum", "distinct", "last"}}, {"model", []string{"last"}}, {"opens", []string{"count", "distinct"}}}

// BySignal has something for each of them. What is left out is zero.
type BySignal[T any] struct {
	ETA   T `json:"eta,omitzero"`
	Model T `json:"model,omitzero"`
	Opens T `json:"opens,omitzero"`
}

// List returns them in order.
func (s BySignal[T]) List() [len(DeclaredSignals)]T { return [...]T{s.ETA, s.Model, s.Opens} }

// A SignalWindow is a signal's part of a Window. Totals have only the count and the sum.
type SignalWindow struct {
	Count    int64 `json:"count,string,omitempty"`
	Sum      int64 `json:"sum,string,omitempty"`
	Distinct int64 `json:"distinct,string,omitempty"`
	Last     int32 `json:"last,omitempty"`
}

// SignalTotals are a signal's totals and shards.
type SignalTotals struct {
	Totals SignalWindow `json:"totals"`
	East   SignalWindow `json:"east"`
	West   SignalWindow `json:"west"`
	Both   SignalWindow `json:"both"`
}
