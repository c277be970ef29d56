# WEB-103: A search found another place

**Found by** a check of the console in Chromium, at 263c8dce. `73.9934° W` went east, and `5th Ave, 34th St` to the point 5,34.

**Cause.** `parseFloat` reads the start of any text.

**Fix.** Each half must be nothing but a number of degrees, with a sign or a hemisphere. Anything else gets a reason.

**Cost.** A search takes fewer forms.

**Test.** `TestConsoleShowsNothingAsWhatItIsNot` in test/, in Chromium.
