# Bug 6031: behind a local DNS service, a direct name with no dot was not found

**Found by** a tester (a model), in 0.6.0.

**How it showed.** With `search lan` and dnsmasq, `printer` failed and `printer.lan` worked.

**Cause.** The client did not know `printer.lan` for its own query, and used no search list when it asked upstream.

**Fix.** Both go by `SearchList::forms_of`. Only a denial lets the next form be tried.

**Cost.** None.

**Test.** `test_a_direct_name_with_no_dot_is_found_behind_a_dns_service`
