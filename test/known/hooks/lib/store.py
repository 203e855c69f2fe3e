"""An HTTP server that takes uploads, and a job that calls it with curl. Files in BOARD steer both."""
from sink import *

STORE = HEAD + '''
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        first = not has("tried")
        say("tried")
        if first and has("busy"):  # as Go's net/http does: it answers, and closes half a second later
            time.sleep(.2)
            self.wfile.write(b"HTTP/1.1 503 Busy\\r\\nConnection: close\\r\\nContent-Length: 0\\r\\n\\r\\n")
            self.connection.shutdown(socket.SHUT_WR)
            return time.sleep(.5)
        if first and has("hangs"):
            time.sleep(3600)
        say("got", f'{len(self.rfile.read(int(self.headers["Content-Length"])))} ')
        self.wfile.write(b"HTTP/1.1 204 Stored\\r\\nConnection: close\\r\\n\\r\\n")
http.server.ThreadingHTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
'''
SIZE = 20_000_000


def upload(up, flags, timeout='10m'):
    """Judges a job whose curl must end with 0, and have its file stored."""
    deploy(up, 'sink', {'a/run': STORE}, artifact='a', command=['./run'], health={'tcp': True}).must()
    (BOARD / 'file').write_bytes(bytes(SIZE))
    script = f'#!/bin/sh\ncurl -fsS --noproxy "*" -H Expect: {flags} -T {BOARD}/file "http://$LODESTAR_SERVICE_SINK/file" && touch {BOARD}/done\n'
    spec = dict(artifact='a', command=['./run'], needs={'sink': 1}, timeout=timeout)
    folder = write('job', {'a/run': script, 'app.yaml': json.dumps({'kind': 'Job', 'metadata': {'name': 'upload'}, 'spec': spec})})
    up.call('deploy', '-f', folder / 'app.yaml', *SITE)
    await_file('done')
    succeeds(up)


def succeeds(up):
    began, code = time.time(), up.settle('upload', 1, *SITE, seconds=50)
    seen = up.json('status', 'upload', *SITE)[0]['observed']
    finish(code == 0, f'the command ended with 0, and the receiver has {(BOARD / "got").read_text()}bytes; {time.time() - began:.0f} s later the job is {seen["state"]} ({seen.get("reason")})')
