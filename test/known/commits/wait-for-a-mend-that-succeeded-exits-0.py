"""`wait --change` exits 0 for a commit that mends a failure which the ground had not heard of, once all of it runs. TRIGGER=0: the ground hears of the failure first."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).parent / 'lib'))
from rp import *
with fleet() as up:
    r = Repo(up, 'r'); r.put('db', 1); r.put('web', 1, needs=['db']); assert r.wait(r.push().change, 90) == 0
    r.bump('db', 2, rollout={'minHealthy': '1m'}); r.bump('web', 2, bad=True); r.push()
    assert until(lambda: any(s[1:3] == ['db', '2'] for s in r.starts()), 60)
    try:
        relay(up, not TRIGGER)
        assert until(lambda: any(s[1:4] == ['db', '1', 'g2'] for s in r.starts()), 60); time.sleep(4)
        r.bump('web', 3); change = r.push().change
    finally: relay(up, True)
    time.sleep(12); r.push()  # 3.0 needs a second apply; today's finds nothing to do
    ran = r.do('wait', 'r-web', '--timeout', '60s').returncode
    code = r.wait(change); finish(ran == 0 and code == 0, r.text() + f'\nwait r-web exits {ran}; wait --change {change} exits {code}')
