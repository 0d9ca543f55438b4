// Holds a lease of 3 s with and without the circuit breaker of npm's etcd3. See outage_test.go.
const { Etcd3 } = require('etcd3');

(async () => {
  const hosts = process.argv.slice(2);
  const careful = new Etcd3({ hosts, faultHandling: { host: () => ({ execute: async (call) => call() }) } });
  const plain = new Etcd3({ hosts });
  const leases = [careful, plain, plain, plain].map((client) => client.lease(3)); // three streams that fail together open a breaker
  await Promise.all(leases.map((lease) => new Promise((resolve) => lease.once('keepaliveSucceeded', resolve))));
  console.log('holding');
  await new Promise((resolve) => process.stdin.once('data', resolve));
  for (const lease of leases) {
    if (!lease.revoked()) {
      await new Promise((resolve) => lease.once('keepaliveSucceeded', resolve).once('lost', resolve));
    }
    console.log(lease.revoked() ? 'lost' : 'kept');
  }
})();
