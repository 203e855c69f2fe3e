#!/usr/bin/env python3
"""A release that makes a namespace, and binds the agents' account there, is installed: objects in a new namespace are checked at their turn.
The account may read everywhere, make namespaces and bind one role. With TRIGGER=0 it has that role everywhere."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

GROUP = 'rbac.authorization.k8s.io'
rights = [rule('*', '*', READ), rule('', 'namespaces'), rule(GROUP, 'rolebindings'), rule(GROUP, 'clusterroles', ['bind']) | {'resourceNames': ['deployer']}]
with tenant(rights + MANUAL * (not TRIGGER), everywhere=True) as kube:
    kube.allow(MANUAL)
    kube.create(RBAC + 'clusterroles', manifest(GROUP + '/v1', 'ClusterRole', 'deployer', rules=MANUAL))
    binding = manifest(GROUP + '/v1', 'RoleBinding', 'deployer', roleRef={'apiGroup': GROUP, 'kind': 'ClusterRole', 'name': 'deployer'}, subjects=[{'apiGroup': GROUP, 'kind': 'User', 'name': 'agent'}])
    web = workload('1', replicas=0)  # nothing reports on pods there
    binding['metadata']['namespace'] = web['metadata']['namespace'] = 'shop'
    outcome = kube.deploy('shop', manifest('v1', 'Namespace', 'shop'), binding, web)
    finish(outcome.ok, outcome)
