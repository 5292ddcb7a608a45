# Bug 2140: VLAN tags took packets past the block

**Found by** a tester (a model), in the fix of [bug 1122](1122-the-block-sees-only-the-ip-layer.md). Another reported it as bug 2028.

**How it showed.** In whole-device mode, root's packet socket sent IP onto the link behind two VLAN tags. The test then showed that one tag of type 0x88a8 or 0x9100 was enough.

**Cause.** A link's filter passed every frame whose type was not IP, and a tag is such a type.

**Fix.** A tagged frame leaves only with the filter's mark. A link's filter now marks all that it passes. So on an uplink of stacked VLANs, ARP and DHCP are judged at the top, before they are tagged, and pass the links below.
To look behind the tags would need the rules again for each depth.

**Cost.** A bridged guest's or a packet socket's own ARP and DHCP are dropped too behind such tags. Traffic control sees our mark on ARP as well.

**Left.** IP inside another type of frame, such as PPPoE or MPLS, still passes, for the reason given in bug 1122. The manual says so.

**Tests.** `test_vlan_tags_take_no_packet_past_the_block` and `test_what_an_upper_link_has_passed_may_be_tagged_below_it`. The lab's kernel has no VLAN links, so a macvlan stands in for one.
