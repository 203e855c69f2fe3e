"""A hand-made fleet of 3.0 whose one machine drives a Kubernetes control plane on loopback."""
from ops import *
import base64, kube as K

stack = contextlib.ExitStack(); atexit.register(stack.close)


class Kubed(Mixed):
    def __init__(self, **kw):
        self.k = K.Kube(stack)
        super().__init__(cluster(controllers=1, machines=1), relay=False, **kw)

    def copy(self, node, *names, **kw):
        super().copy(node, *names, **kw)
        if '/machine/' in node:
            with open(self.config(node), 'a') as out:
                out.write(f'kubernetes: {{kubeconfig: {self.k.kubeconfig(self.k.server)}, registry: "127.0.0.1:{K.free_ports(1)[0]}"}}\n')

    def chart(self, *objects, verb='deploy', **spec):
        write('shop', {'release/o.yaml': K.documents(*objects), 'app.yaml': json.dumps({'metadata': {'name': 'shop'}, 'spec': {
            'runtime': 'kubernetes', 'artifact': './release', 'targets': {'clusters': ['davis']}, 'rollout': {'deadline': '5m'}} | spec})})
        need(self.say(verb, '-f', TMP / 'shop/app.yaml').returncode == 0, 'refused')

    def secret(self, name):
        return {k: base64.b64decode(v).decode() for k, v in self.k.get(f'{K.CORE}secrets/{name}').get('data', {}).items()}

    def env_of(self, container):
        return self.secret(container['envFrom'][0]['secretRef']['name'])
