// Watches two keys with npm's etcd3, and prints what it hears. See rights_test.go.
const { Etcd3 } = require('etcd3');

const [host, port, password] = process.argv.slice(2);
const client = new Etcd3({ hosts: `http://${host}:${port}`, auth: { username: 'machine', password } });

async function main() {
  for (const key of ['lost', 'kept']) {
    const watcher = await client.watch().key(key).create();
    watcher.on('put', (kv) => console.log('event', key, kv.value.toString()));
    watcher.on('error', (error) => console.log('error', key, error.message));
  }
  console.log('watching');
}

main();
