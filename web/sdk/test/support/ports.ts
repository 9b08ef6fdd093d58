/** Reservation of a devnet's ports among the test processes of one machine. */

import { createSocket, type Socket } from 'node:dgram';
import { once } from 'node:events';
import { createServer } from 'node:net';

/** Below the ephemeral range, from which an outgoing connection could take a node's port. */
const PORT_RANGE = process.env.DERVANTA_TEST_BASE_PORTS ?? '10000-16384';
/** The one port of the default range that the Fetch standard forbids. */
const BLOCKED_PORT = 10_080;

/** Reserves `portCount` consecutive ports until `releasePorts` is called or this process exits. */
export async function reservePorts(portCount: number, portRange = PORT_RANGE) {
  const [startPort = 0, endPort = 0] = portRange.split('-').map(Number);
  for (let firstPort = startPort; firstPort + portCount <= endPort; firstPort += portCount) {
    if (firstPort <= BLOCKED_PORT && BLOCKED_PORT < firstPort + portCount) continue;
    // As in the Rust tests, a UDP socket with the number of each TCP port is its lock.
    const locks: Socket[] = [];
    const releasePorts = () => locks.forEach((lock) => lock.close());
    try {
      for (let port = firstPort; port < firstPort + portCount; port++) {
        const lock = createSocket('udp4').unref();
        locks.push(lock);
        await once(lock.bind(port, '127.0.0.1'), 'listening');
        await probePort(port);
      }
      return { firstPort, releasePorts };
    } catch {
      releasePorts();
    }
  }
  throw new Error(`cannot reserve ${portCount} consecutive ports in ${portRange}`);
}

/** Fails unless a listener can bind `port`. */
async function probePort(port: number): Promise<void> {
  // A client of the port's previous owner may connect, and `close` waits for every connection.
  const server = createServer((socket) => socket.destroy());
  await once(server.listen(port, '127.0.0.1'), 'listening');
  await once(server.close(), 'close');
}
