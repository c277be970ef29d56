# Work that is not ready

Apply each with `git am -3`. Each carries its own journal entry.

| patch | base | state |
|---|---|---|
