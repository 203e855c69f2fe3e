#!/usr/bin/env python3
"""After a restore, the word of a site that was revoked since the backup opens no wave, while a site that knows of the revocation has yet to answer. With TRIGGER=0 that site answers at once."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig(1, 1, cluster('mawson', 4, 1), relay=False).up()
BOTH = 'davis,mawson'
f.runs('v1', to=BOTH)
f.call('backup', TMP / 'ground.bak')
need(f.say('keys', 'revoke', 'davis', '--key', f.dir / 'authority.key').returncode == 0, 'the site was not revoked')
need(until(lambda: not f.json('contacts', 'behind'), 90), 'the revocation was not confirmed')
if TRIGGER:
    f.drop([machine(0, 'mawson')])
need(f.restore(TMP / 'ground.bak'), 'no vouching')
time.sleep(20)
done = f.send('v2', '--wave', 'davis', to=BOTH)
until(lambda: 'v2' in versions(on='mawson'), 0 if done.returncode else 60)
f.show(('keys',))
finish('v2' not in versions(on='mawson'), f'the revoked canary started {versions()}, and the second wave {versions(on="mawson")}')
