# Bug 145: `stop` failed on dotted keys or an inline table

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** with `station.keys = [1]` or `station = { keys = [1] }`: handoffs went on, and in the first case the fleet file was broken.

**Cause.** A new setting was always written as a line under a heading.

**Fix.** It is written in the table's own form.

**Test.** `FleetText.AddsASettingToAnInlineOrDottedTable`.
