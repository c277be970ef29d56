# LOG-45: A cursor of a wrong time can skip publications

**How it showed.** Logs ran ahead of the true time, and were then rebuilt or restored. A cursor from before lay in the future, and passed over what was published until then. The rebuild's gap doesn't cover that.

**Cause.** Such a cursor is refused by the zone terms that it carries. But it keeps eight of each region, says nothing of the time before its reader began, and has none if version 2 gave it. In those cases the history took it on trust.

**Fix.** Commit times are used again only after disks were given up, which declares an open-ended gap. A cursor carries a digest of those gaps. If the digest is not the history's, a term that began after such a gap is not taken on trust.
The digest is renewed only where the watermarks have reached the cursor, as a new term could still begin behind it. A cursor of an earlier release has no digest, which rightly says that it is older than every gap.

| instead | why not |
|---|---|
| Refuse every cursor from before a rebuild | It stops each Kafka sink after every rebuild, also with right clocks |
| Refuse a cursor past the end of a gap that it doesn't know | Gaps grow and join as each log is admitted, so sound cursors would be refused |
| Carry the time of the last rebuild | A second rebuild hides the first |

**Cost.** A sound cursor is refused if the gaps have just changed and it also lacks the replica's highest term, as at a replica that is eight terms behind.

**Other tokens.** The Kafka sink stores these cursors, and stops on the refusal. A watch or a mirror has no token: it begins again from the present.

**Tests.** `TestACursorThatLacksTermsOutlastsARebuildOnlyIfItsTimeWasRight` in internal/pricing/history, and cursor_test.go in internal/harness/sim. Five of the simulator's readers kept only a cursor's times from page to page, and one was now refused. They keep all of it, as clients do.
