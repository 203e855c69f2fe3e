#!/usr/bin/env python3
"""An urgent release streams through a relay that is full of another site's routine work, about when its forecast says.

Both hops are open, at 10 Mbit/s with no delay. The relay has 50 MB, and holds 36 MB for a site whose window is tomorrow.
The urgent release has 10 MB. With TRIGGER=0 nothing waits for the other site."""
import os, pathlib, sys
if not os.environ.get('OWN_NETWORK'):
    os.execvpe('unshare', ['unshare', '-n', 'sh', '-c', 'ip link set lo up && exec "$0" "$@"', sys.executable, *sys.argv], os.environ | {'OWN_NETWORK': '1'})
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from crowd import *

up = Crowd(2, real=1, edit=lambda up: up.spec['relays'][0].update(storage='50MB')).up()


def deploy(name, size, site, *more):
    file = up.app(name)
    (file.parent / f'{name}/tiles').write_bytes(os.urandom(size))
    return json.loads(up.call('deploy', '-f', file, '--cluster', site, *more, '-o', 'json', check=True).stdout)


deploy('first', 1000, 's00000')
if up.call('wait', 'first', '--timeout', '60s').returncode:
    unready('the app did not run')
if TRIGGER:
    deploy('maps', 40 * 10**6, 's00001')
    time.sleep(70)
print(up.call('relays').stdout)
began = time.time()
eta = deploy('fix', 10**7, 's00000', '--priority', 'urgent')['clusters'][0]['eta']
eta = datetime.datetime.fromisoformat(eta.replace('Z', '+00:00')).timestamp() - began
done = up.call('wait', 'fix', '--timeout', '150s').returncode == 0
took = time.time() - began
finish(done and took < 60, f'it was forecast in {eta:.0f} s, and {"ran after" if done else "had not run after"} {took:.0f} s')
