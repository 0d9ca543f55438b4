// Puts keys with npm's etcd3 once it gets a line: one with the default settings, and one with retries off. See proxied_test.go.
const { Etcd3 } = require('etcd3');

const hosts = process.argv[2];
const clients = Object.entries({
  default: new Etcd3({ hosts }),
  careful: new Etcd3({ hosts, faultHandling: { global: { execute: (call) => call() } } }),
});

(async () => {
  await Promise.all(clients.map(([, client]) => client.put('connected').value('')));
  console.log('connected');
  await new Promise((told) => process.stdin.once('data', told));
  const puts = clients.map(([key, client]) => client.put(key).value('').then(() => 'answered', (error) => error.message));
  console.log('careful:', await puts[1]);
  console.log('default:', await puts[0]);
})();
