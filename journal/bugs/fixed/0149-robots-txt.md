# Bug 149: a survey ignored a redirected or changed robots.txt

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as hundreds of requests to a site that forbade them behind a 301, and eight a day to one that had closed since it was listed.

**Cause.** Any status but 200 counted as no rules, and a later survey read the file only if it went on to relearn.

**Fix.** The crawler reads it before anything else, follows five redirects on the site, and takes a server error or a redirect elsewhere as closed.

**Test.** `tests/lab/survey/`: `test_every_survey_obeys_robots_txt`.
