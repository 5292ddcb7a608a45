# Bug 5100: the hook kept a working link closed while the carrier had no other way (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The far router withdrew its routes over the only open link, or that link died while the closed one had only its IPv4 session. All traffic stopped until a person acted.

**Cause.** For a take-back, a link worked if all of its sessions were established, whatever their routes and families.

**Fix.** A link works in a family if a session is established and brings routes of it, and that is the only meaning. When no open link works in a family, the closed ones are asked for their routes, and one that sends some is taken back.

**Cost.** The loss of one family on the open links is now enough for a take-back. It waits for the neighbour's answer.

**Test.** `test_a_link_is_taken_back_for_a_family_that_no_open_link_brings`.
