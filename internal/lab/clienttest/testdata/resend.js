// Sends one transaction with npm's etcd3, which puts a key and lists a prefix. See resend_test.go.
const { Etcd3 } = require('etcd3');

const client = new Etcd3({ hosts: process.argv[2] });
client
  .if('absent', 'Version', '==', 0)
  .then(client.put('once').value(''), client.getAll().prefix('large/'))
  .commit()
  .then(() => console.log('ended: answered'), (error) => console.log('ended:', error.message));
