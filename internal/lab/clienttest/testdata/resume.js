// Replays a prefix with npm's etcd3, over a connection that breaks once, and counts the events. See resume_test.go.
const net = require('net');
const { Etcd3 } = require('etcd3');

const [host, port, breakAfter] = process.argv.slice(2);
let relayed = 0;

const relay = net.createServer((near) => {
  const far = net.connect(port, host);
  near.pipe(far).pipe(near);
  for (const socket of [near, far]) socket.on('error', () => {});
  far.on('data', (data) => {
    if (relayed < breakAfter && (relayed += data.length) >= breakAfter) {
      near.destroy();
      far.destroy();
    }
  });
});

relay.listen(0, '127.0.0.1', () => {
  const client = new Etcd3({ hosts: `http://127.0.0.1:${relay.address().port}` });
  const watcher = client.watch().prefix('large/').startRevision('1').watcher();
  let events = 0;
  watcher.once('disconnected', () => watcher.once('connected', () => console.log('resumed')));
  watcher.on('put', (kv) => (kv.key.toString() === 'large/last' ? console.log('events before the last:', events) : events++));
});
