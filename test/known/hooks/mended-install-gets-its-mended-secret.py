#!/usr/bin/env python3
"""A first install that failed on a mistyped value in a hook's Secret gets the mended value, if nothing has used its claim.
No pod ever names the claim. With TRIGGER=0 the chart has none."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

with tenant() as kube:
    kube.provide_volumes()
    chart = lambda key, version: [manifest('v1', 'Secret', 'licence', hook('pre-install'), stringData={'key': key}), workload(version), *[claim('1Gi')] * TRIGGER]
    kube.deploy('shop', *chart('mistyped', 'broken'), deadline='2m').ok and unset('the first install succeeded')
    outcome = kube.deploy('shop', *chart('mended', '1'))
    key = base64.b64decode(kube.get(CORE + 'secrets/licence')['data']['key']).decode()
    finish(key == 'mended', f'the key is {key!r}; {outcome}')
