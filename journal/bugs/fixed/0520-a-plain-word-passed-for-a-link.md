# Bug 520: a plain word passed for a link

**Found** by an independent tester (a model), in the fix of [bug 44](../open/0044-local-exposures.md).

**Showed** at a lab site whose front page said "we keep our drafts to ourselves". One captured visit had asked for `/drafts`, to which nothing links. `profile probe` kept that path in the profile.
It also left out a public picture that the page named as `src=pic.png`, with no quotes, as minifiers write it.

**Cause.** The search resolved every word of a text as a relative link, be it prose, a class's name or an end tag such as `</form>`.

**Fix.** A word counts only if it has a slash, or a dot or question mark before its end, and is no end tag. The values of `href` and `src` count whatever they look like, and come from the HTML parser.

**Left.** A path that a comment or a script spells out counts as found, since any visitor can read it. `<base>` is ignored, so its paths need `--public`.

**Test.** `PublicProfile.TakesNoPlainWordForAPath`.
