# REC-63: CI's fixed seeds tell new stories after any change

A review of CI's hazards found it. All of a seed's draws come from one stream, so one more message changes every later fault. CI's seeds are thus fresh ones after most changes, and fail at the rate of fresh ones.

**No change to the simulator mends that.** A stream for each purpose would keep the faults, but not who leads when they strike. The remedy is to mend each seed that fails, and to run CI's seeds on the final commit. They replay exactly, so CI then has the same result.

New kinds of use and fault go in [a band of seeds of their own](../varied-use.md), so that they change no earlier seed.
