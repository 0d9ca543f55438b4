// Reads with npm's etcd3 from several endpoints, and counts the failures by message. See cutoff_test.go.
const { Etcd3 } = require('etcd3');

const sleep = (ms) => new Promise((done) => setTimeout(done, ms));

(async () => {
  const client = new Etcd3({ hosts: process.argv.slice(2) });
  await client.put('k').value('v');
  const failures = {};
  const count = ({ message }) => void (failures[message] = (failures[message] || 0) + 1);
  const reads = [];
  const reading = setInterval(() => reads.push(client.get('k').string().catch(count)), 10);
  await sleep(2000);
  console.log('reading');
  await sleep(5000);
  clearInterval(reading);
  await Promise.all(reads);
  console.log(`failed reads:\n${JSON.stringify(failures)}`);
  client.close();
})();
