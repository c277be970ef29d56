package gateway

// gate is what stands between a client and the node's memory and CPU. Its
// parts are in the order that a visit meets them, and each bounds something that
// the others can't see. None refuses anything on a node that keeps up.
//
// Past them, rebuffs spare a log that has just refused the like of a request, and
// the log has a throttle of its own. journal/overload.md has the collapse behind each.
type gate struct {
	doorman  doorman // requests in progress, while the process is starved
	requests *budget // the bytes that they hold
	lines            // the CPU that they compute with
	damper   damper  // the CPU spent on refusing the rest
}

func newGate(maxBytes int64, cores int) gate {
	return gate{requests: newBudget(maxBytes), lines: newLines(cores), damper: damper{cores: cores}}
}
