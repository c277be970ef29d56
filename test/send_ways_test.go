package test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// rowsOf returns n rows of CSV with the columns at, cell and id.
func (r *rides) rowsOf(n int) (rows string) {
	for id := range n {
		rows += fmt.Sprintf("%d,%s,%d\n", r.timeMs, r.cell, 1000+id)
	}
	return rows
}

// sendTo has a program send a file to one region, always under the same source.
func (r *rides) sendTo(program, text, mapping, region string, flags ...string) error {
	args := []string{"send", fileWith(r.t, "rides.csv", text), "--mapping", fileWith(r.t, "m.yaml", mapping),
		"--source", r.cell, "--dead-letters", fileWith(r.t, "dead", ""), "--region", region, "--addr", r.cluster.any(region)}
	return daemon(r.t, program, append(args, flags...)...).Wait()
}

func TestAFileIsSentInOneWayThoughTheRegionsAreCutOff(t *testing.T) {
	long(t)
	t.Parallel()
	old, refused := buildAdmitted(t, version4), buildCommit(t, version4)
	c := startCluster(t, "--ranges", "8")
	b, _ := fakeBroker(t)
	const plain = copiedMapping + "columns: [at, cell, id]\n"
	const two = "events: {a: {}, b: {where: [{from: id, min: 9000}]}}\n"
	const fares = "{time: {from: at, format: unix_ms}, cell: cell, actor: {from: id}, kind: {from: kind}, fare: {from: id, unit: cents}, columns: [at, cell, id, kind, began]"
	named := func(r *rides) string { return plain + "identity: {id: id, name: n" + r.cell + "}\n" }
	broken := func(r *rides) string { return strings.Replace(r.rowsOf(5), r.cell, "", 1) }
	wide := func(r *rides) string {
		return strings.ReplaceAll(r.rowsOf(5), "\n", ",RIDE_REQUEST,2026-01-01T18:30:00.250Z\n")
	}
	type run struct{ program, text, mapping string }
	// The first run of each pair must store the file. The second would count it again.
	pairs := map[string]func(*rides) [2]run{
		"gains an identity": func(r *rides) [2]run { return [2]run{{binary, r.rowsOf(5), plain}, {binary, r.rowsOf(5), named(r)}} },
		"gains events":      func(r *rides) [2]run { return [2]run{{binary, r.rowsOf(5), plain}, {binary, r.rowsOf(5), plain + two}} },
		"has an event renamed": func(r *rides) [2]run {
			return [2]run{{binary, r.rowsOf(5), plain + two}, {binary, r.rowsOf(5), plain + strings.Replace(two, "a: {}", "c: {}", 1)}}
		},
		"gains events after version 4": func(r *rides) [2]run { return [2]run{{old, r.rowsOf(5), plain}, {binary, r.rowsOf(5), plain + two}} },
		"has an identity, and gains events": func(r *rides) [2]run {
			return [2]run{{binary, r.rowsOf(5), named(r)}, {binary, r.rowsOf(5), named(r) + two}}
		},
		"has fares that version 4 reads": func(r *rides) [2]run { return [2]run{{old, wide(r), fares + "}"}, {binary, wide(r), fares + "}"}} },
		"has names that version 4 spells otherwise": func(r *rides) [2]run {
			mapping := fares + ", identity: {source: began, seq: id, name: n" + r.cell + "}}"
			return [2]run{{old, wide(r), mapping}, {binary, wide(r), mapping}}
		},
	}
	files, cases := map[string]*rides{}, map[string]func(*testing.T){}
	for name, pair := range pairs {
		for first, name := range []string{name, name + ", in reverse"} {
			r := newRides(t, c, b, 1)
			files[name], cases[name] = r, func(t *testing.T) {
				runs := pair(r)
				one, other := runs[first], runs[1-first]
				if other.program == old { // which comes after the upgrade
					other.program = refused
				}
				must(t, r.sendTo(one.program, one.text, one.mapping, east))
				must(t, unless(r.sendTo(other.program, other.text, other.mapping, west) != nil, "the west takes it again"))
				must(t, r.sendTo(one.program, one.text, one.mapping, west))
			}
		}
	}
	for name, first := range map[string]func(*rides) string{
		"is mended":                       broken,
		"has a blank first row filled in": func(r *rides) string { return ",,\n" + r.rowsOf(5)[len(r.rowsOf(1)):] },
		"loses its heading":               func(r *rides) string { return "at,cell,id\n" + r.rowsOf(5) },
	} {
		r := newRides(t, c, b, 1)
		files[name], cases[name] = r, func(t *testing.T) {
			must(t, r.sendTo(binary, first(r), plain, east))
			must(t, unless(r.sendTo(binary, r.rowsOf(5), plain, west) != nil && r.sendTo(refused, r.rowsOf(5), plain, west) != nil, "the west takes it"))
			must(t, r.sendTo(binary, r.rowsOf(5), plain, east))
		}
	}
	c.waitUntilHealthy()
	c.Cut()
	c.waitUntilCutShows()
	together(t, cases)
	c.Heal()
	c.waitUntilHealthy()
	for name, r := range files {
		if got := c.totalsSoFar(r.cell).RideRequest; got != 5 {
			t.Errorf("the 5 rows of a file that %s count as %d", name, got)
		}
	}
}

func TestOnlyAPlainFileIsBegunWhileARegionIsOutOfReach(t *testing.T) {
	long(t)
	c := newCluster(t)
	c.waitUntilHealthy()
	b, _ := fakeBroker(t)
	const plain, two = copiedMapping + "columns: [at, cell, id]\n", "events: {a: {}, b: {where: [{from: id, min: 9000}]}}"
	const named = plain + "identity: {name: rides, id: [cell, id]}"
	begun := newRides(t, c, b, 1)
	must(t, begun.sendTo(binary, begun.rowsOf(2), named, east))
	c.kill(c.names(west)...)
	takes := func(mapping, firstRow string, want bool) func(*testing.T) {
		return func(t *testing.T) {
			r := newRides(t, c, b, 1)
			err := r.sendTo(binary, firstRow+r.rowsOf(5), mapping, east)
			must(t, unless((err == nil) == want, "send ends with %v", err))
			must(t, r.sendTo(binary, firstRow+r.rowsOf(5), mapping, east, "--without-other-region"))
		}
	}
	together(t, map[string]func(*testing.T){
		"plain":                 takes(plain, "", true),
		"an identity":           takes(named, "", false),
		"several events":        takes(plain+two, "", false),
		"an unplaced first row": takes(plain, "1801402200000,,1000\n", false),
		"no --source": func(t *testing.T) {
			args := []string{"send", fileWith(t, "rides.csv", newRides(t, c, b, 1).rowsOf(5)), "--mapping", fileWith(t, "m.yaml", plain), "--addr", c.any(east)}
			fails(t, "--without-other-region", args...)
			must(t, execute("", append(args, "--without-other-region")...).err)
		},
		"begun before": func(t *testing.T) { must(t, begun.sendTo(binary, begun.rowsOf(5), named, east)) },
	})
}

func TestRivalRunsOfSendAtOnceCountAFileOnceAtMost(t *testing.T) {
	long(t)
	c := newCluster(t)
	c.waitUntilHealthy()
	b, _ := fakeBroker(t)
	const plain, never = copiedMapping + "columns: [at, cell, id]\n", "{where: [{from: id, min: 9000}]}"
	ways := []string{"events: {a: {}, b: " + never + "}", "events: {a: {}, b: " + never + ", c: {where: [{from: id, min: 9001}]}}",
		"identity: {name: one, id: [cell, id]}", "identity: {name: another, id: [cell, id]}", ""}
	cases := map[string]func(*testing.T){}
	for i, first := range ways {
		for j, second := range ways[:i] {
			r := newRides(t, c, b, 1)
			cases[fmt.Sprint(i, " and ", j)] = func(t *testing.T) {
				var errs [2]error
				var both sync.WaitGroup
				both.Go(func() { errs[0] = r.sendTo(binary, r.rowsOf(5), plain+first, east) })
				both.Go(func() { errs[1] = r.sendTo(binary, r.rowsOf(5), plain+second, west) })
				both.Wait()
				got := c.totalsSoFar(r.cell).RideRequest
				must(t, unless(got == 5 && (errs[0] == nil) != (errs[1] == nil) || got == 0 && errs[0] != nil && errs[1] != nil, "5 rows count as %d, after %v", got, errs))
			}
		}
	}
	together(t, cases)
}
