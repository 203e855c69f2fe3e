"""What this folder's cases share: a fleet that is set up by hand, a TLS proxy before its ground, and nginx."""
import http.client, http.server, pathlib, socket, ssl, sys, threading
CASES = pathlib.Path(__file__).resolve().parents[2]; sys.path.insert(0, str(CASES))
from hand import *

TRIGGER = os.environ.get('TRIGGER') != '0'


def need(ok, what):
    return ok or finish(False, f'could not be set up: {what}')


def certificate(host):
    """A certificate that is its own authority. Gives its file and its key's."""
    cert, key = TMP / f'{host}.pem', TMP / f'{host}.key'
    run('openssl', 'req', '-x509', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes', '-days', '2', '-subj', f'/CN={host}',
        '-addext', f'subjectAltName=IP:{host}', '-keyout', key, '-out', cert)
    return cert, key


def listen(host, port, handler, tls=None):
    server = http.server.ThreadingHTTPServer((host, port), handler)
    server.handle_error = lambda *_: None
    if tls:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*tls)
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


class Quiet(http.server.BaseHTTPRequestHandler):
    protocol_version = 'HTTP/1.1'

    def body(self):
        if self.headers['Transfer-Encoding'] != 'chunked':
            return self.rfile.read(int(self.headers['Content-Length'] or 0))
        data = b''
        while size := int(self.rfile.readline(), 16):
            data += self.rfile.read(size + 2)[:-2]
        self.rfile.readline()
        return data

    def answer(self, status, data=b'', headers={}):
        self.send_response(status)
        for name, value in (headers | {'Content-Length': len(data)}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != 'HEAD':
            self.wfile.write(data)

    def log_message(self, *_):
        pass


def ask(fleet, method, path, body=None, replica=0, headers={}, token=None, timeout=60):
    """One request to a replica. Gives the status, the body and the headers."""
    address = fleet.env['LODESTAR_ADDR'].split(',')[replica].removeprefix('https://')
    line = http.client.HTTPSConnection(address, context=ssl.create_default_context(cafile=fleet.env['LODESTAR_CACERT']), timeout=timeout)
    if isinstance(body, (dict, list)):
        body, headers = json.dumps(body), {'Content-Type': 'application/json'} | headers
    line.request(method, path, body, {'Authorization': f'Bearer {token or fleet.env["LODESTAR_TOKEN"]}'} | headers)
    with contextlib.closing(line):
        answer = line.getresponse()
        return answer.status, answer.read(), dict(answer.getheaders())


def proxy(fleet, lose, host=f'{NET}.210'):
    """Stands before the ground, and hangs up in place of each answer for which lose(method, path, body) is true. Gives a command's environment."""
    class Handler(Quiet):
        def forward(self):
            body = self.body()
            headers = {k: v for k, v in self.headers.items() if k.lower() not in ('host', 'transfer-encoding', 'content-length', 'accept-encoding')}
            status, data, said = ask(fleet, self.command, self.path, body, headers=headers)
            if lose(self.command, self.path, body):
                self.close_connection = True
                return
            self.answer(status, data, {k: v for k, v in said.items() if k.lower() in ('content-type', 'lodestar-replica')})
        do_GET = do_POST = do_PUT = do_DELETE = forward
    tls = certificate(host)
    listen(host, 7443, Handler, tls)
    return {'LODESTAR_ADDR': f'https://{host}:7443', 'LODESTAR_CACERT': str(tls[0])}


def nginx(fleet, host=f'{NET}.211', extra=''):
    """The manual's balancer: nginx with only proxy_pass. Gives a command's environment."""
    cert, key = certificate(host)
    servers = ''.join(f'server {url.removeprefix("https://")};' for url in fleet.env['LODESTAR_ADDR'].split(','))
    home = write('nginx', {'nginx.conf': f'''daemon off; master_process off; pid nginx.pid; error_log error.log; events {{}}
        http {{ access_log access.log; {"".join(f"{k}_temp_path {k};" for k in "client_body proxy fastcgi uwsgi scgi".split())}
          upstream ground {{ {servers} }}
          server {{ listen {host}:7443 ssl; ssl_certificate {cert}; ssl_certificate_key {key}; {extra} location / {{ proxy_pass https://ground; }} }} }}'''})
    process = subprocess.Popen([need(shutil.which('nginx', path=os.environ['PATH'] + ':/usr/sbin'), 'no nginx'), '-p', home, '-c', 'nginx.conf', '-e', 'error.log'])
    atexit.register(lambda: (process.kill(), process.wait()))
    env = {'LODESTAR_ADDR': f'https://{host}:7443', 'LODESTAR_CACERT': str(cert)}
    need(until(lambda: fleet.call('clusters', env=env, check=False).returncode == 0, 40), 'nginx does not answer')
    return env
