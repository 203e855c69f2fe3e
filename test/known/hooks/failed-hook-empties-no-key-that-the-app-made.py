#!/usr/bin/env python3
"""An upgrade that fails in its first hook, and so applies nothing, leaves the key that the running app wrote into its chart's Secret.
The app's pod fills that at its start, if it is empty. With TRIGGER=0 the hook succeeds."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

with tenant() as kube:
    path, starts = CORE + 'secrets/keys', []
    key = lambda: base64.b64decode(kube.get(path).get('data', {}).get('tls-key', '')).decode()

    def be_the_app():
        if kube.runs_of('web') > len(starts):
            starts.append(key() or kube.patch(path, stringData={'tls-key': 'made-on-site'}))
    kube.loops.append(be_the_app)
    keys = manifest('v1', 'Secret', 'keys', data={'tls-key': ''})
    kube.deploy('shop', keys, workload('1')).must()
    until(key, 5) or unset('the app wrote nothing')
    kube.deploy('shop', keys, workload('2'), job('migrate', hook('pre-upgrade'), 'broken' if TRIGGER else '1', activeDeadlineSeconds=5))
    time.sleep(5)
    seen = kube.observed('shop')
    finish(bool(key()), f'the key is {key()!r}; starts of the pod: {len(starts)}; status: {seen["state"]}, {seen["healthy"]}/{seen["replicas"]} healthy')
