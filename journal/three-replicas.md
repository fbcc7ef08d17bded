# Three replicas in three zones

## The question

What does a third replica gain? [The run on real machines](where-the-time-goes.md) failed before it could say.

## The runs

These are [simulated machines](simulated-machines.md) on four cores of a busy host, with seeds 1 to 3, and each count in turn. The first try had the peak's 400 searches a second, and filled the real cores. So these have 160, on machines that are slower in proportion.

    SPUR_REPLICAS=3 spur-lab width machines bin/spur --gateways 3 --processes 96 --shards 192 --searches 160 --slowness 3 \
      --pushes 20 --access-changes 5 --repos 200 --mean-files 5 --duration 15s --scenes peak,zone --seed 1

Cells are p50; p99 in ms. None of these phases gave up a search or lacked a shard.

| | Two: first run | Second | Third | Three: first run | Second | Third |
|---|---|---|---|---|---|---|
| The peak | 42; 167 | 44; 209 | 36; 137 | 28; 141 | 28; 123 | 28; 120 |
| The first seconds without a zone | 94; 402 | 57; 352 | 58; 278 | 41; 201 | 33; 192 | 34; 226 |
| The zone lost | 102; 351 | 61; 246 | 71; 308 | 46; 184 | 32; 133 | 35; 164 |
| The zone back | 98; 412 | 48; 235 | 56; 315 | 41; 247 | 30; 182 | 35; 169 |
| Afterwards | 53; 235 | 45; 181 | 41; 229 | 36; 285 | 29; 109 | 30; 153 |

Three were better in every pair but the last phase of the first. Without a zone their p99 was 46 to 48% lower, and at the peak 12 to 41%. Gateways sent a sixth fewer packets at the peak.
The likely reasons are that a search calls a third of the processes and not half, and that every shard still has a twin to hedge to when a zone is gone. We didn't separate the two.

## What it leaves out

Both counts had the same 12 machines, and stand-ins have no cache or disk. A real machine would hold and index half as much again, so the advice asks for that much more memory and disk. A search of 126 machines waits for more stragglers than one of 12.
