package formula

import (
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// SignalError is the mistake of a target that reads a signal, or a figure of one, that the cluster doesn't keep.
type SignalError struct{ error }

func (e SignalError) Unwrap() error { return e.error }

// signalVariables returns those that a parsed target names, each once.
func signalVariables(tree *ast.AST, signals event.Signals) (named []rule.SignalVariable, err error) {
	for _, part := range ast.MatchDescendants(ast.NavigateAST(tree), ast.KindMatcher(ast.IdentKind)) {
		v, name, ok := rule.ParseSignalVariable(strings.TrimPrefix(part.AsIdent(), "."))
		if !ok {
			continue
		}
		at := tree.SourceInfo().GetStartLocation(part.ID())
		if v.Signal, err = signals.Find(name); err != nil {
			return nil, fmt.Errorf("%v %w", mistake(at, "the signal"), err)
		} else if keep := signals[v.Signal-1].Keep; !keep.Has(v.Of) {
			return nil, mistake(at, fmt.Sprintf("%s is not available: it needs %v, and %s keeps %v", v.Name, v.Of, name, keep))
		}
		if !slices.Contains(named, v) {
			named = append(named, v)
		}
	}
	return named, nil
}

func declare(env *cel.Env, named []rule.SignalVariable) (*cel.Env, error) {
	if len(named) == 0 {
		return env, nil
	}
	var options []cel.EnvOption
	for _, v := range named {
		options = append(options, cel.Variable(v.Name, cel.DoubleType))
	}
	return env.Extend(options...)
}
