# JUDGE-7: a price was given a moment before its date

**Open.** `TestAPriceIsNotGivenEarlierThanTheClocksExplain` replays simulator seed 7202101, one of 2,500.

Just after a region's freeze of about 28 s, a new holder gave a publication 44 ms before its `published_ms`. The judge allows that seed's clocks 41 ms.
So `at_ms` for the true time of that read gives the publication before, and `at_ms` for its `as_of_ms` the right one.

The cause has not been traced, and no fix has been tried. The holder may carry the log's time on by an uptime that runs fast, for longer than the one lease that the judge allows for.
