#!/usr/bin/env python3
"""A standby that calls a relay is silent while a better bearer, to the ground, is up. With TRIGGER=0 both call the ground."""
import pathlib, sys; sys.dont_write_bytecode = True; HERE = pathlib.Path(__file__).resolve().parent; sys.path[:0] = [str(HERE / "lib"), str(HERE.parent)]
from ops import *

OWN, CERTUS, LEO = (f'{NET}.{n}' for n in (101, 202, 201))
ground, hobart = {'node': 1, 'addresses': at(10), 'public': at(110)}, relay(public=at(120, 1))
router = Router(ground['public'] + hobart['public'], ground['addresses'] + hobart['addresses'], lambda source: CERTUS if source == OWN else LEO)
f = Ops(cluster(controllers=1, bearers=[dict(name='leo', via=f'{NET}.100'),
    dict(name='certus', via=OWN, to='hobart' if TRIGGER else 'ground', standby=True, cost='6/MB', budget='5MB/month')]), ground=ground, relays=[hobart], speed=20)
f.link((1, 2))
f.up()
need(until(lambda: f.state('leo') == 'up', 30), 'leo did not come up')
time.sleep(15)
before = router.crossed[CERTUS]
time.sleep(45)
idle = router.crossed[CERTUS] - before
f.say('links')
finish(idle < 1000, f'certus is {f.state("certus")}, and carried {idle} bytes in 15 idle minutes: {idle * 4 * 24 * 30 / MB:.0f} MB a month, of a budget of 5')
