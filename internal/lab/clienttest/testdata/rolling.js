// Reads with npm's etcd3 from all endpoints until it gets a line. See rolling_test.go.
const { Etcd3 } = require('etcd3');

(async () => {
  const client = new Etcd3({ hosts: process.argv.slice(2) });
  let shutOut = 0;
  const read = () => client.get('k').serializable(true).string().catch((error) => (shutOut += error.message.includes('circuit breaker')));
  await read();
  setInterval(read, 10);
  console.log('reading');
  process.stdin.once('data', () => console.log(`shut out:\n${shutOut}`));
})();
