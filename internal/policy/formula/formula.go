// Package formula compiles a rule's target, which is written in CEL.
//
// A target is arithmetic on one cell's numbers. It has no loops, strings or clock, so its size
// bounds its cost, and every node gets the same price from the same inputs.
package formula

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

const (
	maxBytes = 1000
	maxParts = 200 // numbers, names and operations. The default price takes 31.
	// maxNesting is that of lists and the like. The time to check a type grows far faster than its depth.
	maxNesting = 3
	// mathVersion keeps a later library from changing what a stored target means.
	mathVersion = 3
)

var variables = func() map[string]rule.Variable {
	all := map[string]rule.Variable{}
	for v := rule.FirstVariable; v <= rule.FreeDrivers; v++ {
		all[v.String()] = v
	}
	return all
}()

var environment = sync.OnceValues(func() (*cel.Env, error) {
	options := []cel.EnvOption{cel.ClearMacros(), ext.Math(ext.MathVersion(mathVersion)), cel.CrossTypeNumericComparisons(true)}
	for name := range variables {
		options = append(options, cel.Variable(name, cel.DoubleType))
	}
	return cel.NewEnv(options...)
})

// Compile names the first mistake in a target, with its line and column. freeDrivers says whether the cluster counts them.
func Compile(text string, freeDrivers bool, signals ...event.SignalSpec) (*rule.Formula, error) {
	return compile(text, freeDrivers, signals, maxNesting)
}

// CompileStored also takes one that is slow to compile, since an earlier release may have stored it.
func CompileStored(text string, freeDrivers bool, signals ...event.SignalSpec) (*rule.Formula, error) {
	return compile(text, freeDrivers, signals, maxParts)
}

func compile(text string, freeDrivers bool, signals event.Signals, deepest int) (*rule.Formula, error) {
	if len(text) > maxBytes {
		return nil, fmt.Errorf("it costs too much: it may have %d bytes at most", maxBytes)
	}
	env, err := environment()
	if err != nil {
		return nil, err
	}
	parsed, issues := env.Parse(text)
	if issues.Err() != nil {
		return nil, firstOf(issues)
	} else if nesting(ast.NavigateAST(parsed.NativeRep())) > deepest {
		return nil, fmt.Errorf("it costs too much: lists may be nested %d deep at most", deepest)
	}
	f := new(rule.Formula)
	if f.Signals, err = signalVariables(parsed.NativeRep(), signals); err != nil {
		return nil, SignalError{err}
	} else if env, err = declare(env, f.Signals); err != nil {
		return nil, err
	}
	checked, issues := env.Check(parsed)
	if issues.Err() != nil {
		return nil, firstOf(issues)
	}
	if !checked.OutputType().IsExactType(cel.DoubleType) {
		return nil, fmt.Errorf("it gives %v, and must give a double, such as 2.0", checked.OutputType())
	}
	if f.Reads, err = inspect(checked.NativeRep(), freeDrivers); err != nil {
		return nil, err
	}
	program, err := env.Program(checked)
	if err != nil {
		return nil, err
	}
	f.Eval = func(in rule.Inputs) (float64, error) {
		out, _, err := program.Eval(&activation{in, f.Signals})
		if err != nil {
			return 0, err
		}
		// Else a cell without drivers would be charged the most by a mere division.
		if value, ok := out.(types.Double); ok && !math.IsNaN(float64(value)) && !math.IsInf(float64(value), 0) {
			return float64(value), nil
		}
		return 0, errNotFinite
	}
	return f, nil
}

var errNotFinite = errors.New("the result is not a finite number")

func firstOf(issues *cel.Issues) error {
	first := issues.Errors()[0]
	return mistake(first.Location, strings.TrimSuffix(first.Message, " (in container '')"))
}

// nesting bounds how deep an expression's types can be, by counting what wraps one type in another.
func nesting(e ast.NavigableExpr) (depth int) {
	for _, part := range e.Children() {
		depth = max(depth, nesting(part))
	}
	if e.Kind() == ast.ListKind || e.Kind() == ast.MapKind || e.Kind() == ast.CallKind && e.AsCall().FunctionName() == "type" {
		depth++
	}
	return depth
}

// inspect holds an expression to the bounds on its cost, and finds what it reads.
func inspect(tree *ast.AST, freeDrivers bool) (reads rule.Set, _ error) {
	parts := ast.MatchDescendants(ast.NavigateAST(tree), ast.AllMatcher())
	if len(parts) > maxParts {
		return 0, fmt.Errorf("it costs too much: it has %d numbers, names and operations, and may have %d", len(parts), maxParts)
	}
	for _, part := range parts {
		at := tree.SourceInfo().GetStartLocation(part.ID())
		switch part.Type().Kind() {
		case types.DoubleKind, types.IntKind, types.UintKind, types.BoolKind, types.ListKind:
		default:
			return 0, mistake(at, fmt.Sprintf("this is of type %v, and a target may use only numbers, booleans and lists of them", part.Type()))
		}
		if part.Kind() != ast.IdentKind {
			continue
		}
		v, known := variables[strings.TrimPrefix(part.AsIdent(), ".")]
		if v == rule.FreeDrivers && !freeDrivers {
			return 0, mistake(at, "free_drivers is not available, since the cluster was made without --ping-life")
		} else if known {
			reads = reads.With(v)
		}
	}
	return reads, nil
}

func mistake(at common.Location, what string) error {
	return fmt.Errorf("line %d, column %d: %s", at.Line(), at.Column()+1, what)
}

type activation struct {
	rule.Inputs
	named []rule.SignalVariable
}

func (a *activation) ResolveName(name string) (any, bool) {
	if v, ok := variables[name]; ok {
		return types.Double(a.Read(v)), true
	}
	for i := range a.named {
		if a.named[i].Name == name {
			return types.Double(a.Signals[i]), true
		}
	}
	return nil, false
}

func (*activation) Parent() cel.Activation { return nil }
