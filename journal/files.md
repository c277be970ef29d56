# Files as people save them

## The problem

At 49e901c7 ordinary files were misread or refused (REP-7 to REP-14). Most of the fixes change which records make events, and an identity must keep its content across releases: a file or a topic may be read by both.

## Identities

**A release may read more records, or fewer, but never makes another event of one.** So the string actor `1042.0` stays another person than `1042`, and `%H` with `%p` is read as before, not as `strptime` would.
Rows that are now passed over, such as empty ones, still take their places, and a file's digest still covers its byte order mark. It is taken after gzip, since `zcat | send -` was the way to send such a file.

**More records** land on the seqs that their dead letters left free.

**Fewer records** broke `send`'s comparison with what is stored: without the row at 0,0 it can't work out the digest of the earlier release's batch, and refuses the file, a growing one until `--max-age`.
So the mapping returns such an event with a `Doubt`. It takes part in the comparison, and is never sent.

**A replay's times depend on its earliest record**, which one release may read and another not.

| option | why not |
|---|---|
| Take the earliest that 49e901c7 could read | It keeps the old parser for ever. And under `%m/%d/%Y` that release read only October to December, so January would be nine months old |
| Put the origin in the source's name | A replay that is finished by the next release, or under a mended mapping, counts twice |
| Have the cluster tell a batch's times | A change to the API, and a time that was divided by the speed doesn't give the origin back |
| **Try each record's time against the stored digests** | Chosen. It costs more readings of the file, only when a replay is repeated |

A row at 0,0 still counts for the origin, so that case needs no search.
A wrong guess: that the origin is no later than any stored event. The run that finishes a replay adds earlier ones, so a third run was refused.

Tried with the released binary first, on 600 rows of all four kinds: whole, with `--source`, as a replay, and as a replay that was killed halfway. The new program finished each, twice, with the right count.
In the other order the old program is refused, and the count is right.

**What is left.**
- Two releases that send one replay, with one `--start`, to regions that can't hear each other would choose their origins alone, and the events would count twice. The region sees the same file and flags whichever release began it, so no origin is right in both cases.
  So in a cluster that an earlier release founded, `send` refuses a `--start` in a cut unless this region has some of the replay. Two runs that began at one moment could not see each other. So there `send` also reserves the replay's pages, and asks again once the twin has merged the reservation.
- 03d6772 numbered events, not records. A file that it sent with dead letters that now fit is refused until its events pass `--max-age`, as under a mended mapping. Nothing counts twice.

## strptime

`itchyny/timefmt-go` was read and not taken. It turns 30 February into 2 March and doesn't give the day back, takes six digits of a fraction where .NET writes seven, and wants spaces and month names exactly as the pattern has them. Mending that around it is half a parser.
The C library is linked for H3 already, returns the fields as written, and says where it stopped, which is all that a fraction needs. Only glibc's was tried; another may refuse some forms of `%z`.

`strptime` guesses at `2027111` under `%Y%m%d`, so numbers with nothing between them must be padded.
A local time in the hour that repeats doesn't fit in a file. From Kafka the record's timestamp decides, if it is within a quarter of the clocks' step of either moment. To refuse both would leave every cell unpriced for two hours.
Under a short name the moment that 49e901c7 didn't guess is a dead letter, since that release may have stored the other.

glibc makes no date of `%j` if the pattern also has a weekday, so every such time was on 1 January. The date is now worked out from the day of the year.

## Unsorted replays

A seq is a record's place, so sending in order of time makes a batch of nearly every event. A full external sort would do so even at `--speed 1e6`, when all is due at once.
So each stretch of 65,536 records is sorted by itself, and they are never merged. What is due of a stretch goes back into the file's order.

## CSV

Empty fields past the headings are ignored, as the taxi files need. To ignore any number of them was wrong: in a row whose last column is empty, the fare `1,250.00` read as 1.00.
So a row must be as long as the header row, or have the length that is both the shortest and the commonest in the first 64 KiB. The commonest alone still misread a file in which most fares had the comma.
If every one of those rows has the stray comma, the file has the very bytes of one with a value in that column and a comma after each row, and no reader can tell them apart.
A topic has no first rows to learn from, so its records must have as many fields as `columns`.
Short rows are not taken, even if the columns that are read are there: a row that lost its `cab` would have its longitude for a latitude.

## Time

Two cores, shared with a local cluster. The old and new programs ran alternately; these are seconds, for three runs each.

| | before | after |
|---|---|---|
| 100 rows, mostly a wait for the watermark | 0.43, 0.50, 0.50 | 0.60, 0.45, 0.55 |
| The same, earlier | 0.44, 0.60, 0.60 | 0.55, 0.60, 0.40 |
| A million rows of mapped CSV | 8.0, 6.5, 7.1 | 5.4, 4.7, 6.6 |
| A million of NDJSON | 17.0, 17.2, 13.4 | 10.3, 9.2, 7.7 |
| A million shuffled rows, at `--speed 1e6` | 8.6, 8.2, 8.3 | 6.7, 7.4, 6.9 |

The gain for CSV is all from the first reading no longer finding cells. Without that, CSV was level (9.5 to 10.6 against 9.6 to 10.9), the shuffled replay about 6% slower, and NDJSON 23% faster.
At `--speed 25` the shuffled file kept its pace of 50,000 events a second. Sorting raised the peak memory from 75 to 134 MiB.
