# A new user's steps at fd0a910b

These ran from a fresh `git clone`, with Go 1.26.8 and Python 3.11.7, on two CPUs of a busy Linux machine. Go's modules and part of its build cache were already there. `make test`, the tutorial and the Dockerfile were not run.

## In the clone

| step | result |
|---|---|
| `make demo` | It printed the console's address after 15 s, and that page was served. The tour ended at 49 s, with 350,203 events sent and as many counted in each region. Ctrl-C ended it in 2 s, and its directory was gone. |
| The README's commands, first run | **The first two reads were not as the README says.** The west's was `partial` and had no request, and the multiplier was `unavailable`. The cut and the heal then gave two requests and 1.2, as it says. |
| The same, second run | One request, 1.2, and two requests after the heal, in 25 s. The last read was marked `PARTIAL`, 3 s behind. |

The load average was over 500 in the first run, and about 100 in the second. Other work was later found to saturate the disk. That fits [PRICE-35](../bugs/PRICE-35-slow-disks-make-answers-partial.md), but no run was made on an idle machine. Every command exited with 0.

## Outside the clone

Each library ran its guide's example, unchanged but for `streams=True` in one run, against a cluster that an installed binary had resumed.

| what | from a package | from a `file://` git URL |
|---|---|---|
| The binary | `go install ./cmd/twinsurge` in an unpacked `git archive` works | So does that in a shallow clone, and `go install …/cmd/twinsurge@main` |
| The Go client | The guide's `replace` works on the archive, with `CGO_ENABLED=0` | So does that on the clone, and `go get …@main` |
| The Python client | The wheel and the sdist of `python -m build` work, and the wheel with `[streams]` | `pip install 'git+file://…#subdirectory=clients/python'` works |

The module isn't published, so `@main` took `GOPRIVATE`, and git's `insteadOf` to point its path at the URL.

## Small things

- `twinsurge --version` is an unknown flag. `twinsurge version` works.
- In Python a whole multiplier is the int `5` over HTTP, and the float `5.0` over streams.
