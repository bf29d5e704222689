"""Takes Go's CPU profiles of a run's servers, and shows where each role spent some stages."""
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

SECONDS_A_PROFILE = 1


class Profiler:
    """Takes one profile after another from each server, into the folder `profiles`."""

    def __init__(self) -> None:
        self.addresses: list[tuple[str, str]] = []
        self.taken: list[tuple[str, float, Path]] = []  # each one's role, middle and file
        self.web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        Path("profiles").mkdir()

    def flag(self, role: str, port: int) -> str:
        """Return the flag with which a process lets itself be profiled."""
        self.addresses.append((role, f"127.0.0.1:{port}"))
        return f"--pprof 127.0.0.1:{port}"

    def start(self) -> None:
        for role, address in self.addresses:
            threading.Thread(target=self.follow, args=(role, address), daemon=True).start()

    def follow(self, role: str, address: str) -> None:
        while True:
            middle = time.time() + SECONDS_A_PROFILE / 2
            try:
                with self.web.open(f"http://{address}/debug/pprof/profile?seconds={SECONDS_A_PROFILE}") as response:
                    profile = response.read()
            except OSError:
                return  # the process has ended
            file = Path(f"profiles/{role}-{address[-5:]}-{middle:.1f}").resolve()
            file.write_bytes(profile)
            self.taken.append((role, middle, file))

    def merge(self, role: str, since: float, until: float, name: str) -> None:
        """Write a role's profiles of a span of time as one, for `go tool pprof`."""
        files = [file for of, middle, file in self.taken if of == role and since <= middle < until]
        if files:
            subprocess.run(["go", "tool", "pprof", "-proto", "-output", f"{role}-{name}.pprof", *files], check=True, stderr=subprocess.DEVNULL)
