"""Kubernetes with RBAC, in which the agents' account has only the rights that a case gives it."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from kube import *

TRIGGER = os.environ.get('TRIGGER') != '0'
RBAC = '/apis/rbac.authorization.k8s.io/v1/'
READ, ALL = ['get', 'list', 'watch'], ['get', 'list', 'watch', 'create', 'update', 'patch', 'delete']


def rule(group, resources, verbs=ALL):
    return {'apiGroups': [group], 'resources': resources.split(), 'verbs': verbs}


# All that kubernetes.md asks for, and the usual kinds of an app.
SECRETS, PODS, CLAIMS = rule('', 'secrets'), rule('', 'pods'), rule('', 'persistentvolumeclaims')
BASE = [rule('', 'configmaps services serviceaccounts'), rule('apps', '*'), rule('batch', '*'), rule('cases.test', '*')]
MANUAL = BASE + [SECRETS, PODS, CLAIMS]
EVERYTHING = [rule('*', '*', ['*']), {'nonResourceURLs': ['*'], 'verbs': ['*']}]


def unset(why):
    finish(False, f'the case could not be set up: {why}')


def hook(events, policy=None):
    return {'helm.sh/hook': events} | ({'helm.sh/hook-delete-policy': policy} if policy else {})


class Tenant(Kube):
    processes = {}

    def spawn(self, program, **flags):
        if program == 'kube-apiserver':
            self.server_flags = flags
            (self.folder / 'tokens').write_text(f'{self.token},case,case,system:masters\n' + ''.join(f'{self.token}{user},{user},{user}\n' for user in ('agent', 'other')))
            # With that routing the server dials no Service's address, and there are no endpoints.
            flags = flags | dict(authorization_mode='RBAC', enable_aggregator_routing='true')
        argv = [shutil.which(program) or unset(f'{program} is not on PATH')] + [f'--{k.replace("_", "-")}={v}' for k, v in flags.items()]
        with open(self.folder / f'{program}.log', 'a') as log:
            process = subprocess.Popen(argv, stdout=log, stderr=log, preexec_fn=lambda: ctypes.CDLL(None).prctl(1, signal.SIGKILL))
        self.stack.callback(lambda: (process.kill(), process.wait()))
        self.processes[program] = process

    def allow(self, rules, everywhere=False, user='agent'):
        """Replaces the account's rights in the namespace default, or those in the whole cluster."""
        kind, at = ('ClusterRole', RBAC + 'cluster') if everywhere else ('Role', RBAC + 'namespaces/default/')
        version = 'rbac.authorization.k8s.io/v1'
        self.send('PUT', f'{at}roles/{user}', json.dumps(manifest(version, kind, user, rules=rules)).encode())
        self.send('PUT', f'{at}rolebindings/{user}', json.dumps(manifest(version, kind + 'Binding', user, roleRef={'kind': kind, 'name': user}, subjects=[{'kind': 'User', 'name': user}])).encode())

    def account(self, user='agent', **context):
        config = json.loads(self.kubeconfig(self.server).read_text())
        config['users'][0]['user']['token'] += user
        config['contexts'][0]['context'] |= context
        return write('kube/agent', {'kubeconfig': json.dumps(config)}) / 'kubeconfig'

    def observed(self, app):
        return self.up.json('status', app, *SITE)[0]['observed'] or {}

    def submit(self, app, *objects, deadline='5m', **spec):
        """Deploys, and does not wait."""
        spec = dict(runtime='kubernetes', artifact='release', rollout={'deadline': deadline}) | spec
        folder = write(f'r{next(numbers)}', {'release/objects.yaml': documents(*objects), 'app.yaml': json.dumps({'metadata': {'name': app}, 'spec': spec})})
        return self.up.call('deploy', '-f', folder / 'app.yaml', *SITE)


@contextlib.contextmanager
def tenant(rules=MANUAL, everywhere=False, **context):
    with contextlib.ExitStack() as stack:
        kube = Tenant(stack)
        kube.allow(rules, everywhere)
        kube.up = stack.enter_context(fleet('--kubeconfig', kube.account(**context)))
        yield kube
