# Work that is not ready

It is kept here as patches for `git am -3`, each with its own journal entry.

| patch | base | state |
|---|---|---|
| [large-regions](large-regions.patch) | 38797fac | Two [trials against overload](../runs/separate-machines-again.md#events-and-reads-together). Their packages' tests pass; the end-to-end tests of floods were not run |
