# Bug 1546: a station with the guide's captured persona could survey no site

**Found by** a model that compared the documents with the code.

**How it showed.** After the two commands of [personas.md](../../../docs/design/personas.md#capture-one), `decoy survey` refused to start.

**Cause.** A survey chooses its program by the persona's name. It knew curl only as `libcurl`, and the guide calls it `curl`.

**Fix.** Both names mean that program, so files that were captured by the guide work as they are. The guide now says which names can survey.

**Test.** `test_a_captured_curl_can_survey`.
