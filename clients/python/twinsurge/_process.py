"""State that a forked process must not share with its parent."""

import os

_forks = 0


def _count_fork():
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def this_process():
    """Differs in a child. The pid alone may be that of an ancestor, and a fork made in C may not be counted."""
    return os.getpid(), _forks


class PerProcess:
    """Gives each process its own value: a socket would get another's answers, and a lock may be held by a thread that wasn't copied.

    A child keeps its parent's values, untouched, since to clean them up could disturb the parent.
    """

    def __init__(self, make):
        self._make, self._values = make, {}

    def get(self):
        process = this_process()
        if process not in self._values:
            self._values.setdefault(process, self._make())  # of two threads that get here, the first wins
        return self._values[process]
