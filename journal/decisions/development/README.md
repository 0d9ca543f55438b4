# Development

The research, the benchmark, the checkers and the shape of the code.

| Entry | About | Status |
|---|---|---|
| [research](research.md) | What public failures, raft's contract and early measurements taught before any code | current |
| [benchmark-method](benchmark-method.md) | A fair, open-loop load that checks every answer | current |
| [scenes](scenes.md) | Ten kinds of trouble as flags of one benchmark | current |
| [three-fleets](three-fleets.md) | Measuring the machines held, what gives way first in each fleet, and the generator's own limits | current |
| [late-generator](late-generator.md) | Why the load generator collapsed once it was late, whose fault a lost lease is, and what a worker costs | current |
| [checker](checker.md) | Checking a whole history without a search | current |
| [simulator](simulator.md) | A whole cluster on a virtual clock: what it found, and which planted bugs it catches | current |
| [crash-points](crash-points.md) | Cutting the power at any disk step, without root | current |
| [splitting-by-owner](splitting-by-owner.md) | Making `replica` only wire, gathering time limits, and what was left large | current |
| [unreleased-work](unreleased-work.md) | The work that was taken out, and which of its fixes came back | current |
| [shorter-ci](shorter-ci.md) | Running each test once | replaced in part |
| [steady-tests](steady-tests.md) | Why the untagged tests failed now and then, and what found each cause | current |
| [light-and-timed-tests](light-and-timed-tests.md) | Light tests share cores, and timed ones run alone | current |
| [real-conditions](real-conditions.md) | The fleets under real conditions | current |
| [a-crowd-on-eight-cores](a-crowd-on-eight-cores.md) | A reconnecting crowd on the load's eight cores | current |
| [shorter-manual](shorter-manual.md) | A shorter manual | current |
| [copies-on-separate-machines](copies-on-separate-machines.md) | The real conditions and the four faults against a running cluster | current |
| [a-fleet-on-our-own-client](a-fleet-on-our-own-client.md) | A lean copy of our client, and what a fleet showed of the real one | current |
