"""The root certificates that a bundle carries."""


def test_a_list_with_a_damaged_certificate_is_not_published(ctl):
    roots, bundle = ctl.folder / "ca.pem", (ctl.folder / "bundle.txt").read_text()
    sound = roots.read_text()
    roots.write_text(sound + sound[:40] + sound[170:] + sound)
    assert "certificate 2 is damaged" in ctl("bundle", ok=False)
    assert (ctl.folder / "bundle.txt").read_text() == bundle
