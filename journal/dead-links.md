# Links that are dead for good

**Problem.** A booking takes the soonest route in the plan. If a link on it never works, and both its ends are heard by other ways,
each booking counts on its next contact. Spare copies hid this, but a metered link carries none. We had only suspected it. A test with a dead
last hop, trunk or crosslink beside a metered route then failed in 12 of its 14 forms.

| Option | Why not, or why |
|---|---|
| Raise the toll for unreliable links | It rests on surveys, which cover only short links, and they recover slowly |
| Let a stalled cluster's pieces cross metered links as copies | No new field. But each release would stall anew, every metered link would carry it, and forecasts would stay wrong |
| **The sender says since when a link has had nothing accepted** | Built (946ce9c). One copy takes the best other route, and later releases go there at once |

The toll is the length of the silence, so a route that opens once a week still wins in the end. Notices keep going over the dead link, so the first contact
that works ends it. Only signals count as an answer: an inventory would show pieces that came by the other route.
Our first form counted planned contacts. One notice whose signal was lost would then have condemned an idle link, so it counts contacts in which something was sent.

The price is that a cluster which is merely off is sent one copy by a metered route, if it has one. A relay of the first release reports no failing links.

Patches that lie [dormant](piles.md) at a silent cluster's last hop brought the stall back within the hour, for a rare one-way route. They now stay awake while another link is sound.

## Custody that nothing recalled
A drawn seed left a 13 MB relay full for 70 hours. A claim ends when a shipment with a higher stamp leaves its patch out. But a queue may be three seconds older
than a recall, and its next piece then bore the recall's own stamp. Senders now check each piece. Since a stamp is only the sender's word,
a relay that is short of room also drops claims that no shipment has listed for twelve hours.
