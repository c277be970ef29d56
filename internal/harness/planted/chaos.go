package planted

// ChaosBugs are for `twinsurge chaos` to catch on real processes, whose link it cuts.
// Their Symptom is the rule that must be broken.
var ChaosBugs = []Bug{
	{"a node keeps the first rules that it heard", "settings/register/copy.go",
		"r.digest != u.Digest || at >= r.expires", "at >= r.expires", "policy_broken"},
	{"a price comes down to a cap by steps", "pricing/board/quote.go",
		"min(q.Value-stride, terms.Ceiling)", "q.Value - stride", "price_step"},
	{"the twin's watermark passes its caps", "log/shard/ship.go",
		"l.draft = l.draft.Merge(msg.Register)", "if msg.Through/8000%2 == 0 { l.draft = l.draft.Merge(msg.Register) }", "cap_broken"},
	{"a cap waits for the link", "settings/register/copy.go",
		"if !r.copy.Update(u) {", "if u.GetClosed()-u.GetTwinClosed() > 1000 || !r.copy.Update(u) {", "cap_broken"},
	{"a lifted cap still holds", "settings/register/terms.go",
		"inForce := r.Caps(at)", "inForce := r.Caps(0)", "price_stale"},
	{"each region keeps its caps to itself", "log/shard/ship.go",
		"l.draft = l.draft.Merge(msg.Register)", "", "steering_diverged"},
	{"a merge undoes a lifting", "settings/register/register.go",
		"cmp.Or(unliftedLast,", "cmp.Or(-unliftedLast,", "steering_lost"},
}
