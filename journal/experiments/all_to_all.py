"""The network roofline of a build: plain TCP from every machine to all others. Run it on all HOSTS at once."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import click

PORT = 9300
BLOCK = bytes(1 << 20)


def send_blocks(host, block_count):
    with socket.create_connection((host, PORT), timeout=60) as connection:
        for _ in range(block_count):
            connection.sendall(BLOCK)


def receive_blocks(listener):
    buffer = bytearray(len(BLOCK))
    with listener.accept()[0] as connection:
        while connection.recv_into(buffer, 0, socket.MSG_WAITALL):
            pass


@click.command(help=__doc__)
@click.option("--host", required=True, help="This machine.")
@click.option("--start-time", type=float, required=True, help="Unix seconds.")
@click.argument("hosts", nargs=-1)
def main(host, start_time, hosts):
    peers = set(hosts) - {host}
    block_count = 1024 // len(peers)
    with socket.create_server((host, PORT)) as listener, ThreadPoolExecutor(2 * len(peers)) as pool:
        listener.settimeout(60)
        time.sleep(start_time - time.time())
        futures = [pool.submit(receive_blocks, listener) for _ in peers]
        for future in futures + [pool.submit(send_blocks, peer, block_count) for peer in peers]:
            future.result()
    print(f"{block_count * len(BLOCK) * len(peers) / (time.time() - start_time) / 1e6:.0f} MB/s each way")


if __name__ == "__main__":
    main()
