"""A folder on the observer's machine, in which the other machines leave files and look for marks.

It takes files from anyone who can reach it, so it is for private test networks only.
"""
import http.server
import threading
import time
import urllib.parse
import urllib.request
from pathlib import Path

FOLDER = Path("drop")
CHUNK = 1 << 20
# When the observer made each mark, by its clock.
marks: dict[str, float] = {}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        made = self.is_of_this_run() and marks.get(Path(self.path).name)
        self.answer(200 if made else 404)
        self.wfile.write(str(made).encode())

    def do_PUT(self) -> None:
        if not self.is_of_this_run():
            return self.answer(404)
        path, left = FOLDER / Path(self.path).name, int(self.headers["Content-Length"])
        with path.open("wb") as file:
            while left and (chunk := self.rfile.read(min(left, CHUNK))):
                left -= file.write(chunk)
        self.answer(400 if left else 200)

    def is_of_this_run(self) -> bool:
        """Other machines may have begun the next run while the observer still checks this one."""
        return self.path.startswith(f"/{run_name()}/")

    def answer(self, status: int) -> None:
        self.send_response(status)
        self.end_headers()

    def log_message(self, format: str, *args: object) -> None:
        """Say nothing of each request."""


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


def run_name() -> str:
    return urllib.parse.quote(Path.cwd().name)


def serve(address: str) -> None:
    host, port = address.split(":")
    FOLDER.mkdir()
    server = Server((host if host.startswith("127.") else "", int(port)), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def mark(name: str) -> None:
    marks.setdefault(name, time.time())


def marked_at(address: str, name: str) -> float:
    """Return the time of a mark, or 0 if it has not been made."""
    try:
        return float(opener.open(f"http://{address}/{run_name()}/{name}", timeout=10).read())
    except (OSError, ValueError):
        return 0


def put(address: str, path: Path) -> bool:
    with path.open("rb") as file:
        request = urllib.request.Request(f"http://{address}/{run_name()}/{path.name}", file, {"Content-Length": str(path.stat().st_size)}, method="PUT")
        try:
            return bool(opener.open(request, timeout=120))
        except OSError:
            return False
