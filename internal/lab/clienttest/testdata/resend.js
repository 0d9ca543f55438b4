// Sends one transaction with npm's etcd3, which puts a key and lists a prefix. See resend_test.go.
// With "break", it goes through a proxy that hangs up in place of the first reply.
const net = require('net');
const { Etcd3 } = require('etcd3');

const [endpoint, mode] = process.argv.slice(2);

function send(hosts) {
  const client = new Etcd3({ hosts });
  client
    .if('absent', 'Version', '==', 0)
    .then(client.put('once').value(''), client.getAll().prefix('large/'))
    .commit()
    .then(() => console.log('ended: answered'), (error) => console.log('ended:', error.message));
}

function sendThroughProxy() {
  const { hostname, port } = new URL(endpoint);
  let broken = false;
  const proxy = net.createServer((front) => {
    const back = net.connect(port, hostname);
    front.on('error', () => {}).pipe(back.on('error', () => {}));
    back.on('data', (bytes) => {
      if (!broken && bytes.includes('xxxxxxxx')) {
        broken = true;
        front.destroy();
        back.destroy();
      } else {
        front.write(bytes);
      }
    });
  });
  proxy.listen(0, '127.0.0.1', () => send(`127.0.0.1:${proxy.address().port}`));
}

if (mode === 'break') {
  sendThroughProxy();
} else {
  send(endpoint);
}
