// Arraycheck lists the code that Go 1.26 can miscompile: see journal/bugs/GO-1-a-freed-array-on-the-stack.md.
//
// The compiler may compute the address of a[i] once, and read through it after a call at which it took a for dead.
// If a is on the stack, the collector then frees what its elements point to. So no function may index
// such an array twice by one expression. Copy the element once, or go through a pointer to the array.
package main

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"log"
	"os"

	"golang.org/x/tools/go/packages"
)

func main() {
	loaded, err := packages.Load(&packages.Config{Dir: "..", Mode: packages.LoadSyntax}, "./...")
	if err != nil || packages.PrintErrors(loaded) > 0 {
		log.Fatal("loading the packages: ", err)
	}
	found := false
	for _, p := range loaded {
		for _, file := range p.Syntax {
			for _, e := range repeatedIndexes(file, p.TypesInfo) {
				fmt.Printf("%s: %s indexes an array on the stack again\n", p.Fset.Position(e.Pos()), types.ExprString(e))
				found = true
			}
		}
	}
	if found {
		os.Exit(1)
	}
}

// repeatedIndexes returns the second use of each element of a local array that has pointers and whose address is never taken.
func repeatedIndexes(file *ast.File, info *types.Info) (repeated []*ast.IndexExpr) {
	type element struct {
		array *types.Var
		text  string
	}
	addressed := addressedIn(file, info)
	uses := map[element]int{}
	ast.Inspect(file, func(n ast.Node) bool {
		e, ok := n.(*ast.IndexExpr)
		if !ok || info.Types[e.Index].Value != nil || !isArray(info.TypeOf(e.X)) || !hasPointers(info.TypeOf(e.X)) {
			return true
		}
		if v := localHolding(e.X, info); v != nil && !addressed[v] {
			key := element{v, types.ExprString(e)}
			if uses[key]++; uses[key] == 2 {
				repeated = append(repeated, e)
			}
		}
		return true
	})
	return repeated
}

// addressedIn returns the local variables whose address is taken. The collector follows pointers to those.
func addressedIn(file *ast.File, info *types.Info) map[*types.Var]bool {
	addressed := map[*types.Var]bool{}
	ast.Inspect(file, func(n ast.Node) bool {
		switch e := n.(type) {
		case *ast.UnaryExpr:
			if e.Op == token.AND {
				addressed[localHolding(e.X, info)] = true
			}
		case *ast.SliceExpr:
			if isArray(info.TypeOf(e.X)) {
				addressed[localHolding(e.X, info)] = true
			}
		}
		return true
	})
	return addressed
}

// localHolding returns the local variable in whose own memory an expression lies, or nil.
func localHolding(e ast.Expr, info *types.Info) *types.Var {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
		if v, ok := info.ObjectOf(e).(*types.Var); ok && v.Parent() != v.Pkg().Scope() {
			return v
		}
	case *ast.SelectorExpr:
		if s := info.Selections[e]; s != nil && !s.Indirect() {
			return localHolding(e.X, info)
		}
	case *ast.IndexExpr:
		if isArray(info.TypeOf(e.X)) {
			return localHolding(e.X, info)
		}
	}
	return nil
}

func isArray(t types.Type) bool {
	if t == nil {
		return false
	}
	_, ok := t.Underlying().(*types.Array)
	return ok
}

func hasPointers(t types.Type) bool {
	switch t := t.Underlying().(type) {
	case *types.Basic:
		return t.Kind() == types.String || t.Kind() == types.UnsafePointer
	case *types.Array:
		return hasPointers(t.Elem())
	case *types.Struct:
		for f := range t.Fields() {
			if hasPointers(f.Type()) {
				return true
			}
		}
		return false
	}
	return true
}
