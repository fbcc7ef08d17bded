# The page's own buttons wrote queries that fail

**Found by** a model that used the web page.

**How it showed.** History, pressed again after Mainline commits, gave an invalid query. So did Trend on a month's results, and Watch there could never fire. A month with no change led to no matches. A glob after a repository, or a second topic, found nothing. A count's other repositories couldn't be opened, a merged commit's id was cut, a past date's results didn't name it, and the status had no warning for a lost zone.

**Cause.** The buttons passed the query on as it was, and only names of one kind were joined by `OR`.

**Fix.** The server, which has the parser, says which of the three buttons would work and with which query. The rest are small changes to each view.

**Test.** `TestNoButtonLeadsToAQueryThatFails`, `TestAGlobJoinsTheRepositoriesThatAreChosen`, `TestPage/trend_and_past_dates` and `TestPage/a_count_lists_all_its_repositories`. The id's width and the status's warning have no test.

**Cost.** Each results page parses its query four more times.
