"""An HTTP proxy that keeps one request, and delivers it when the test says so."""

import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


class _Handler(BaseHTTPRequestHandler):
    def forward_request(self):
        proxy, body = self.server, self.rfile.read(int(self.headers["Content-Length"] or 0))
        request = self.command, self.path, body, dict(self.headers)
        if self.command == "POST" and urlsplit(self.path).path == proxy.delayed_path:
            proxy.delayed_path, proxy.delayed_request = None, request
            if not proxy.fails_call:
                return  # The connection closes without a response, so the client retries.
            status, content = 500, b""
        else:
            status, content = proxy.send_request(request)
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = forward_request  # noqa: N815

    def log_message(self, *_):
        pass


class DelayingProxy(ThreadingHTTPServer):
    def __init__(self, target_url):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self._target = f"http://127.0.0.1:{self.server_port}", urlsplit(target_url).netloc
        self.delay_request(None)
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def delay_request(self, path, fails_call=False):
        self.delayed_path, self.fails_call, self.delayed_request = path, fails_call, None

    def deliver_request(self):
        """Return the status of the delayed request."""
        return self.send_request(self.delayed_request)[0]

    def send_request(self, request):
        connection = http.client.HTTPConnection(self._target, timeout=60)
        try:
            connection.request(*request)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def handle_error(self, *_):
        """A client closes the connections of its hedged requests."""
