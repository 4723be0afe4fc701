// The commands of client_program.py. The command "batch" is "point" in a batch.
// The second argument "null" makes the driver encode an undefined field as null.
const readline = require('node:readline');
const { Client, types } = require('cassandra-driver');

const client = new Client({
  contactPoints: [process.argv[2]],
  localDataCenter: 'datacenter1',
  keyspace: 'drivers',
  encoding: { useUndefinedAsUnset: process.argv[3] !== 'null' },
  queryOptions: { prepare: true, consistency: types.consistencies.quorum, fetchSize: 3 },
});

async function writeAndRead(key) {
  for (let index = 0; index < 10; ++index) {
    await client.execute('INSERT INTO rows (p, c, v) VALUES (?, ?, ?)', [key, index, `v${index}`]);
  }
  let text = '';
  for await (const row of await client.execute('SELECT c, v FROM rows WHERE p = ?', [key])) {
    text += `${row.c}=${row.v};`;
  }
  return text;
}

async function runStatement(command, argument, text) {
  if (command === 'read') {
    const value = (await client.execute(text)).first()?.[argument] ?? null;
    return String(value?.x ?? value);
  }
  const number = Number(argument);
  const params = [command === 'bigint' ? number : { x: number, y: number, new_y: number }];
  await (command === 'batch' ? client.batch([{ query: text, params }]) : client.execute(text, params));
  return 'ok';
}

async function serveCommands() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [command, argument, ...words] = line.split(' ');
    const answer = argument === undefined
      ? writeAndRead(Number(command))
      : runStatement(command, argument, words.join(' '));
    console.log(await answer.catch((error) => `error ${JSON.stringify(error.message)}`));
  }
  await client.shutdown();
}

serveCommands();
