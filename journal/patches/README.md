# Work that is not ready

It is kept here as patches for `git am -3`, each with its own journal entry.

| patch | base | state |
|---|---|---|
