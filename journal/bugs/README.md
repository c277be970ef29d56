# Bugs, one file each

A file here is named for a bug's ID, and says how the bug shows, what causes it, and which test shows it.
A fixed bug's file adds the fix and what it cost. An open one's begins with **Open.**, and says what was tried.
[bugs.md](../bugs.md) has those that were fixed before 03d6772, and [recorded-earlier.md](recorded-earlier.md) says where some older failures were seen.

## The marks

An open bug has a test that is expected to fail, and a line among [the known issues](../../docs/known-issues.md). The test asks for the right behaviour, and reports the symptom to its mark:

```go
bug := known.Bug(t, "ID")
...
if got != want {
	bug.Errorf("...")
}
```

Such a test runs like any other. It fails if its set-up breaks, and also if the symptom is gone.
In the simulator, `showBug` takes the place of `scenario`, and is given a pattern for the whole failure. Every seed must pass or fail with that alone. `go test -v` prints each symptom.

A bug that shows only in some runs, or on some machines, has no such mark. Its check gives its figures to `known.Measure`, which prints each beside its limit and fails on a miss. CI doesn't run these checks.

A bug that takes real processes under a load has such a benchmark in test/known_loads_linux_test.go. Together they take six idle CPUs and a quarter of an hour, and their loads suit a virtual EPYC:

    TWINSURGE_LOADS=1 go test ./test -run '^$' -bench UnderLoad -v -timeout 2h

Three more need a new cluster on separate machines, whose URLs go in `TWINSURGE_LOADS_EAST` and `TWINSURGE_LOADS_WEST`. Run those one at a time.

When you fix a bug:

1. Take out its marks, so that its tests report to `t`, and move them from `known_*_test.go` to their neighbours.
2. Take out its line in the known issues.
3. Rewrite its file here, and note the fix in the changelog.

`TestOpenBugsAreListed` in internal/harness/known checks that the marks, that page and these files agree.

## Those with no test

[REC-21](REC-21-an-added-log-is-founded-twice.md) is not known to be fixed, and no script has repeated it. [LOG-1153](LOG-1153-empty-founders-keep-a-lineage-that-is-gone.md) is of its kind.
