"""A stand-in for a paging service: prints each alert that Alertmanager's webhook sends."""

import json
from http.server import BaseHTTPRequestHandler, HTTPServer


class AlertHandler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]:
            priority, summary = alert["labels"]["priority"], alert["annotations"]["summary"]
            print(f"{alert['status']}, {priority}: {summary}", flush=True)
        self.send_response(200)
        self.end_headers()


if __name__ == "__main__":
    HTTPServer(("127.0.0.1", 9095), AlertHandler).serve_forever()
