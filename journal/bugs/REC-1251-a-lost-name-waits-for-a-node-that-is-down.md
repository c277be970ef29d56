# REC-1251: A lost name waited for a node that was down

**Fixed. Found** as a lead of the check of [REC-10](REC-10-a-lost-declaration.md), and shown in the simulator.

**How it showed.** Both regions had given up the declaration of `eta`, and another log had its event. While any one member was down, the signal stayed undeclared, so its events couldn't be read and new ones were refused.

**Cause.** Log 0 declared lost names again only once every member of both regions had reported. Only a new number needs that.

**Fix.** It declares at once the names that its region has reported with their times, up to the first number that lacks either. They keep those times, so a new declaration still waits for every member.
A name without its time would end that wait, and so is left until all have reported.

**Cost.** None was seen.

**Test.** The case `a node stays down` of `TestEventsThatOutliveTheirDeclarationKeepItsNumber`, which fails without the fix.
