# Bug 956: a search domain with `ndots:2` broke names of two labels

**Found** by a tester (a model). `site.example` did not load, and the relay looked up `site.example.office.example`.

**Cause, fix and cost** are those of [bug 955](0955-refused-names-leave-by-the-search-list.md).

**Test.** `test_only_decoys_flows_and_the_links_upkeep_leave_the_device` loads its pages under `ndots:5`.
