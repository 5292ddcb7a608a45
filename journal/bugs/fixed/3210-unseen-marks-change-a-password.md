# Bug 3210: marks that do not show made a password another one

**Found by** a tester (a model), on the running programs.

**How it showed.** A password that was copied from a chat had a right-to-left mark or a no-break space in its file. The client started, and refused the password as it was typed.

**Cause.** Only ASCII spaces were stripped.

**Fix.** `visible_text` drops such marks, and makes such spaces ordinary. A joiner stays between letters outside ASCII, since Persian spells with it.

**Cost.** A program that was given the password with its marks must be given it without.

**Tests.** `test_a_password_is_read_as_it_looks_on_the_screen`.
