// Reads with npm's etcd3 while the leader is paused, and again afterwards. See pause_test.go.
const { Etcd3 } = require('etcd3');

const [endpoint, leader] = process.argv.slice(2);
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));

(async () => {
  const client = new Etcd3({ hosts: endpoint });
  await client.put('k').value('v');
  const kinds = [
    () => client.get('k').string(),
    () => client.getAll().prefix('k').strings(),
    () => client.if('k', 'Version', '>', 0).then(client.get('k')).commit(),
  ];
  const failures = [];
  const read = (i) => kinds[i % kinds.length]().then(() => true, (error) => void failures.push(error.message));
  const reads = [];
  process.kill(+leader, 'SIGSTOP');
  for (const end = Date.now() + 800; Date.now() < end; await sleep(10)) {
    reads.push(read(reads.length));
  }
  process.kill(+leader, 'SIGCONT');
  await Promise.all(reads);
  while (!(await read(0))) {
    await sleep(10);
  }
  console.log([...new Set(failures)].join('\n'));
  console.log(failures.some((message) => message.includes('circuit breaker')) ? 'ended: shut out' : 'ended: served');
  client.close();
})();
