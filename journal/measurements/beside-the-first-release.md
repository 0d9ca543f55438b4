# The reworked server beside the first release

**Status:** replaced by [runs of later builds](toward-250000.md), where those measured the same thing.

The engine and the read, write, watch and memory paths were each measured alone, mostly on a busy machine. These runs time the whole, on a
machine that ran nothing else. [Performance](../../docs/performance.md) has the hardware and the commands. "Old" is 16c61bb, and one load generator, the new one, drove both.
No run had a wrong answer, and none is left out.

## What they show

- **Latency was bought with CPU.** Medians fell by about 30%, and CPU for a request rose in every pair. The log is synced 330 times a second, not 200.
  At a quarter load it is 948 times, and a request costs 412 µs where [the first release](first-release-figures.md#beside-etcd) took 243.
- **The disk gets more requests, not fewer:** 4,460 a second against 3,100 with 6 GB. The log's syncs are the likely cause, but the device's counters cannot tell log from file.
  Ten seconds on a fresh file also flatters both engines: the old one's sweep takes 30 s to get going, and the new one has little to clean.
- **The large swap is where the engine pays.** Write p99 in it fell from 377 to 21 ms, and the catch-up is steady at 12 s. Its goal was 8.
- **`crowd` got worse where it counts.** Its memory is bounded now, but its longest read in the swap doubled, in three pairs of three. No profile was taken.

## Reading the runs

Times are in ms and sizes in MB. `late` is late-read seconds, `cu` the catch-up, and `wc` when the watchers were current. `S` is the steady stretch and `F` the fault.
`r`, `w` and `k` are p50/p99/longest of linearizable reads, writes and keep-alives, with `Fn` for n failed. `att` is the longest attempt at a read, and `cpu` µs a request.
`mem` is the anonymous peak of any replica/of the victim, `log` a replica's MB/syncs a second, and `dev` the device's MB/requests written a second.

## The full load, at 373a696

In the order run. The 32 cores together waited for the host 14, 1 and 122 s in the old build's three rounds, and 37, 17 and 39 s in the new one's.

```
old 6GB 91021 file 8403 late 0.004 cu 30890.48 wc 34002.53
 S r 4.03/8.45/20 w 9.73/17.41/25.11 k 20.48/33.79/44.47 att 20 cpu 138 mem 311/288 log 9/203 dev 163/2945
 F r 4.35/20.48/66.95 w 38.91/376.83/464.51 k 49.15/393.22/482.38 att 66.95 cpu 163 mem 413/375 log 9/94 dev 449/5050
old 1GB 91031 file 1568 late 0 cu 2640.12 wc 1038.93
 S r 3.78/8.19/20.69 w 9.47/19.46/41.34 k 19.97/34.82/59.76 att 20.69 cpu 122 mem 311/311 log 9/200 dev 176/3456
 F r 3.71/9.98/36.6 w 9.47/29.18/63.09 k 20.48/40.96/81.23 att 36.6 cpu 139 mem 307/306 log 9/196 dev 374/7245
new 6GB 91021 file 6709 late 0.0002 cu 11986.51 wc 265.87
 S r 2.75/6.53/22.77 w 6.4/12.54/24.41 k 7.81/14.59/26.91 att 22.77 cpu 162 mem 348/332 log 9/329 dev 152/4458
 F r 3.2/11.26/52.75 w 7.3/20.99/63.27 k 8.7/22.53/70.83 att 52.75 cpu 186 mem 419/401 log 9/322 dev 522/4061
new 1GB 91031 file 1303 late 0.0001 cu 2069.86 wc 251.86
 S r 2.56/5.89/19.57 w 6.14/11.52/26.09 k 7.42/13.06/26.5 att 19.57 cpu 135 mem 292/292 log 9/329 dev 147/4517
 F r 2.75/8.06/51.17 w 6.53/14.85/52.86 k 7.94/16.13/56.71 att 51.17 cpu 155 mem 331/296 log 9/325 dev 266/4437
old 6GB 91022 file 8177 late 0 cu 13196.36 wc 1333.19
 S r 3.65/7.55/19.26 w 8.96/16.13/24.7 k 19.46/32.26/43.53 att 19.26 cpu 120 mem 313/305 log 9/202 dev 161/3210
 F r 4.1/11.78/46.13 w 10.24/38.91/88.4 k 21.5/51.2/109.29 att 46.12 cpu 179 mem 369/355 log 9/189 dev 694/6768
old 1GB 91032 file 1563 late 0 cu 2638.22 wc 959.41
 S r 3.52/7.42/30.1 w 8.96/18.43/55.28 k 19.46/33.79/71.88 att 30.1 cpu 114 mem 309/309 log 9/201 dev 174/3531
 F r 3.58/8.7/29.46 w 9.22/26.11/40.82 k 19.97/39.94/57.32 att 29.46 cpu 135 mem 312/299 log 9/196 dev 393/7352
new 6GB 91022 file 6710 late 0 cu 12036.91 wc 285.74
 S r 2.94/8.96/30.14 w 6.78/24.06/62.64 k 8.19/25.09/64.27 att 30.13 cpu 172 mem 345/321 log 9/327 dev 160/4508
 F r 3.14/10.5/31.68 w 7.3/19.46/36.87 k 8.7/20.48/40.97 att 31.68 cpu 189 mem 432/366 log 9/322 dev 529/4077
new 1GB 91032 file 1310 late 0 cu 2160.66 wc 364.53
 S r 2.62/6.4/20.93 w 6.27/14.59/39.46 k 7.68/16.38/39.85 att 20.93 cpu 136 mem 295/286 log 9/328 dev 144/4262
 F r 2.82/9.22/32.19 w 6.66/21.5/57.59 k 8.06/23.55/60.52 att 32.19 cpu 156 mem 312/298 log 9/317 dev 276/4357
old 6GB 91023 file 8370 late 0.0154 cu 27540.26 wc 33116.08
 S r 4.35/11.01/52.12 w 10.24/23.04/64.55 k 21.5/37.89/66.2 att 52.12 cpu 134 mem 314/310 log 9/201 dev 160/3097
 F r 5.12/21.5/78.49 w 34.82/720.9/855.36 k 46.08/753.66/877.49 att 78.49 cpu 170 mem 369/363 log 9/100 dev 474/4968
old 1GB 91033 file 1572 late 0 cu 2504.74 wc 857.28
 S r 3.39/7.3/15.91 w 8.7/18.43/28.46 k 19.46/32.77/45.65 att 15.91 cpu 108 mem 312/309 log 9/201 dev 174/3602
 F r 3.46/8.96/34.36 w 9.22/28.16/57.25 k 19.97/41.98/66.7 att 34.36 cpu 128 mem 312/296 log 9/196 dev 379/7463
new 6GB 91023 file 6716 late 0 cu 12238.09 wc 271.31
 S r 2.56/5.89/31.29 w 6.14/11.26/32.58 k 7.55/13.31/38.89 att 31.29 cpu 152 mem 338/330 log 9/330 dev 148/4311
 F r 3.33/10.5/33.84 w 7.68/22.02/61.24 k 9.22/23.55/67.67 att 33.84 cpu 190 mem 414/367 log 9/317 dev 530/4050
new 1GB 91033 file 1308 late 0.0011 cu 2158.88 wc 335.56
 S r 2.75/7.3/20.69 w 6.66/28.16/69.62 k 8.06/30.21/71.3 att 20.69 cpu 148 mem 301/278 log 9/325 dev 148/4230
 F r 2.75/9.73/63.78 w 6.66/22.53/56.81 k 8.06/24.58/44.83 att 63.78 cpu 159 mem 335/335 log 9/319 dev 272/4423
```

One pair came before, at 097f4d8:

```
old 6GB 91001 file 8402 late 0 cu 24617 wc 18676
 S r 3.84/9.73/23.89 w 9.22/18.43/37.66 k 19.97/33.79/51.85 cpu 129 mem 310/309 dev 157/2895
 F r 4.22/14.34/40.23 w 16.9/241.66/332.11 k 30.21/258.05/351.88 cpu 162 mem 378/365 dev 506/5263
new 6GB 91001 file 6710 late 0 cu 11923 wc 232
 S r 2.56/6.02/19.78 w 6.02/12.29/30.95 k 7.42/13.57/32.98 cpu 151 mem 339/335 dev 166/4101
 F r 3.07/9.22/32.74 w 7.04/27.65/74.61 k 8.45/29.7/76.42 cpu 185 mem 408/388 dev 542/4085
```

## Scenes, a killed leader and etcd, at a64a310

Both builds failed the 500 ms gate in `crowd`, and the old one also the gate on scans (3.93 s against 171 ms). etcd failed both.

```
old watchers 91011 file 1645 late 0 cu 2887 wc 32005
 S r 3.84/8.45/42.1 w 9.47/23.55/111.92 k 19.97/36.86/120.03 cpu 127 mem 451/451
 F r 4.03/12.29/39.18 w 9.98/30.72/86.64 k 20.99/44.03/104.99 cpu 167 mem 532/532
new watchers 91011 file 1290 late 0.0101 cu 2151 wc 627
 S r 2.69/6.78/21.1 w 6.4/13.31/34.37 k 7.68/15.1/40.39 cpu 149 mem 479/479
 F r 2.88/11.52/103.29 w 6.66/19.46/103.72 k 8.06/19.97/107.58 cpu 169 mem 526/526
old push 91012 file 1567 late 0.332 cu 1968 wc 1199
 S r 4.35/69.63/97.67 w 9.73/69.63/99.4 k 20.99/75.78/116.32 cpu 106 mem 309/304
 F r 5.12/67.58/104.47 w 10.75/67.58/112.08 k 22.53/77.82/119.75 cpu 132 mem 312/302
new push 91012 file 1283 late 0.5775 cu 2247 wc 347
 S r 3.26/86.02/128.75 w 6.78/77.82/128.4 k 8.19/79.87/131.53 cpu 132 mem 292/277
 F r 3.33/77.82/122.66 w 6.66/69.63/127.33 k 8.06/73.73/122.26 cpu 137 mem 330/297
old crowd 91013 file 1731 late 8.3654 cu 5557 wc 10908
 S r 112.64/270.34/543.15 w 159.74/311.3/415.77 k 167.94/327.68/439.37 cpu 67 mem 578/578
 F r 116.74/278.53/493.14 w 112.64/303.1/410.79 F1877 k 124.93/311.3/431.66 cpu 80 mem 1811/1811
new crowd 91013 file 1326 late 8.8628 cu 5009 wc 10986
 S r 131.07/352.26/719.15 w 184.32/401.41/492.7 k 188.42/401.41/491.63 cpu 74 mem 369/369
 F r 126.98/638.98/1013.04 w 159.74/786.43/968.77 F184 k 159.74/802.82/975.93 cpu 79 mem 468/468
old kill-leader 91014 file 377 late 0.1787, writes resumed in 181
 S r 3.46/7.04/16.44 w 8.7/26.62/48.74 k 19.46/38.91/63.35 cpu 104 mem 312/300
 F r 3.97/155.65/262.9 w 9.22/122.88/205.2 F864 k 20.48/233.47/582.47 cpu 98
new kill-leader 91014 file 300 late 0.1264, writes resumed in 150
 S r 2.43/5.5/15.91 w 6.02/11.01/33.04 k 7.3/12.54/34.71 cpu 127 mem 292/288
 F r 2.69/118.78/199.92 w 6.14/86.02/171.38 F738 k 7.42/163.84/552.99 cpu 110
etcd quarter 91015 file 1517 late 3.3249 cu 9163 wc 14349, 7,645 watches cancelled
 S r 6.66/35.84/62.07 w 5.5/27.14/48.66 k 2.05/9.22/51.79 cpu 853 mem 1731/1604 log 2/951 dev 59/12564
 F r 12.29/5111.81/5869.11 F6507 w 9.73/5111.81/5717.04 F1378 k 4.35/1343.49/2047.56 cpu 926 mem 2252/2252
new quarter 91015 file 1095 late 0.0241 cu 1678 wc 91
 S r 2.24/5.25/15.51 w 3.26/13.06/82.24 k 3.58/12.54/86.35 cpu 412 mem 278/278 log 2/948 dev 49/10203
 F r 2.3/19.46/94.7 w 3.39/19.97/87.59 k 3.65/18.94/92.98 cpu 436 mem 282/278
```

Two more pairs of `crowd` ran at 373a696, and failed the same gates. One restart followed, which passed them all.

```
old crowd 91041 file 1745 late 9.7895 cu 6409 wc 11791
 S r 114.69/286.72/599.03 w 159.74/319.49/404.43 k 172.03/327.68/420.54 cpu 66 mem 565/565
 F r 96.26/270.34/525.31 w 90.11/294.91/356.89 F1808 k 100.35/311.3/371.35 cpu 70 mem 2089/2089
new crowd 91041 file 1325 late 8.0099 cu 4951 wc 10858
 S r 122.88/311.3/462.63 w 180.22/344.06/391.87 k 184.32/352.26/388.78 cpu 68 mem 369/369
 F r 131.07/352.26/968.49 w 151.55/409.6/965.75 F533 k 151.55/409.6/965.38 cpu 83 mem 490/490
old crowd 91042 file 1735 late 8.5942 cu 5392 wc 10714
 S r 104.45/258.05/533.43 w 147.46/294.91/415.23 k 159.74/303.1/421.07 cpu 63 mem 574/574
 F r 96.26/233.47/378.29 w 94.21/245.76/339.91 F1229 k 104.45/258.05/618 cpu 69 mem 1581/1581
new crowd 91042 file 1334 late 8.0913 cu 5536 wc 11370
 S r 98.3/270.34/471.46 w 143.36/303.1/416.59 k 143.36/303.1/395.25 att 518.56 cpu 60 mem 387/387
 F r 110.59/335.87/893.3 w 135.17/573.44/892.35 F172 k 139.26/589.82/894.92 cpu 72 mem 512/512
new restart 91043 file 1154 late 0.1298 cu 371, serving after 319
 S r 2.3/4.86/17.78 w 5.76/9.73/19.63 k 7.3/11.78/19.73 cpu 116 mem 289/288
 F r 2.43/79.87/201.53 w 5.89/81.92/176.28 F105 k 7.42/102.4/634.63 cpu 126 mem 293/231
```

## Each feature, at 097f4d8

One pair. The rows for writes, compare-and-swap, large values and paged lists were not kept, and of past reads only the old build's 623 ms and a ratio of 0.9.

| Workload | New | Old |
|---|---|---|
| range-deletes | 335 ms | 263 ms |
| watch-replay | 445 ms | 461 ms |
| watch-resume | 360 ms | 322 ms |
| lease-churn | 986 ms | 975 ms |
| lease-expiry | 1.38 s | 1.18 s |
| compaction | 283 ms | 560 ms |
| defragment | 160 ms | 361 ms |
| backup | 492 ms | 546 ms |
| broadcast, p99 | 109 ms | 111 ms |
| reconnect | 1.18 s | 1.13 s |
| crowded-swap, longest read | 433 ms | 263 ms |

Those five ran again at 373a696, as one pair:

| Workload | New | Old |
|---|---|---|
| writes | 3.26 s | 3.38 s |
| compare-and-swap | 2.10 s | 1.91 s |
| large-values | 1.11 s | 1.10 s |
| paged-lists | 942 ms | 1.10 s |
| past-reads | 700 ms | 632 ms |

## Beside ZooKeeper

Each line is a step of 8 s, and a run's first step is a warm-up. `lag` is the p99 of how late the driver sent, and `B/w` a replica's disk bytes for a write.
One pair at each rate, at 097f4d8:

```
zookeeper 66000 sync r 6.317/48.981/252.692 w 5.292/29.117/109.61 lag 3.2 cpu 214 mem 3536 B/w 8539
zookeeper 66000 sync r 7.156/43.98/211.848 w 6.078/28.477/126.652 lag 4.2 cpu 201 mem 3548 B/w 10497
zookeeper 66000 local r 1.022/7.931/32.605 w 4.06/15.897/37.441 lag 3.0 cpu 179 mem 3551 B/w 8415
swapline 66000 linearizable r 2.025/5.321/15.37 w 5.44/15.287/33.154 lag 1.6 cpu 110 mem 291 B/w 5230
swapline 66000 linearizable r 1.951/4.314/11.729 w 5.265/9.442/25.125 lag 1.1 cpu 104 mem 292 B/w 5117
swapline 66000 serializable r 1.243/3.036/9.798 w 5.942/10.58/19.816 lag 1.4 cpu 86 mem 296 B/w 5102
zookeeper 16500 sync r 2.458/6.277/21.967 w 2.561/5.752/19.802 lag 1.2 cpu 494 mem 2859 B/w 3539
zookeeper 16500 sync r 2.274/5.024/16.181 w 2.382/4.495/13.558 lag 0.9 cpu 485 mem 3016 B/w 3674
zookeeper 16500 local r 0.614/1.422/16.272 w 2.088/3.442/18.713 lag 0.6 cpu 330 mem 3189 B/w 3853
swapline 16500 linearizable r 1.619/3.332/9.882 w 2.512/4.752/11.557 lag 0.7 cpu 349 mem 278 B/w 21793
swapline 16500 linearizable r 1.625/3.126/10.159 w 2.564/4.63/10.852 lag 0.6 cpu 344 mem 170 B/w 23152
swapline 16500 serializable r 0.468/1.169/6.794 w 2.539/4.336/12.226 lag 0.5 cpu 263 mem 165 B/w 22698
```

Three pairs at 373a696. The host was busier during ZooKeeper's runs, with waits of 25, 8 and 19 s against 1, 1 and 7, and its driver sent later. Both count against it.

```
zookeeper 66000 sync r 6.468/59.546/179.155 w 5.334/35.373/107.567 lag 2.2 cpu 221 mem 3544 B/w 12922
zookeeper 66000 sync r 5.895/32.418/78.715 w 4.999/22.963/50.531 lag 2.5 cpu 212 mem 3548 B/w 6071
zookeeper 66000 local r 0.762/4.176/24.65 w 3.175/10.152/27.681 lag 1.9 cpu 190 mem 3549 B/w 10245
swapline 66000 linearizable r 1.811/3.966/12.041 w 5.038/9.323/22.009 lag 0.9 cpu 97 mem 294 B/w 5140
swapline 66000 linearizable r 1.855/4.08/11.001 w 5.107/9.243/16.451 lag 1.3 cpu 96 mem 294 B/w 5114
swapline 66000 serializable r 1.18/2.823/10.894 w 5.716/10.355/18.992 lag 1 cpu 83 mem 294 B/w 5310
zookeeper 66000 sync r 5.294/27.762/83.175 w 4.457/19.604/53.128 lag 2.4 cpu 220 mem 3524 B/w 9732
zookeeper 66000 sync r 4.622/29.993/108.24 w 3.915/20.292/69.466 lag 2.4 cpu 219 mem 3536 B/w 8546
zookeeper 66000 local r 0.71/3.445/26.308 w 2.954/7.362/25.877 lag 1.7 cpu 188 mem 3537 B/w 8622
swapline 66000 linearizable r 1.917/4.775/11.316 w 5.258/11.837/40.056 lag 1.5 cpu 104 mem 296 B/w 5284
swapline 66000 linearizable r 1.9/4.1/11.676 w 5.191/11.574/65.378 lag 1.1 cpu 101 mem 294 B/w 5141
swapline 66000 serializable r 1.182/2.528/8.631 w 5.73/10.131/21.391 lag 0.9 cpu 83 mem 294 B/w 5272
zookeeper 66000 sync r 5.487/37.74/146.059 w 4.547/25.764/78.716 lag 3 cpu 225 mem 3537 B/w 12992
zookeeper 66000 sync r 5.115/27.782/93.491 w 4.32/20.61/62.334 lag 2.8 cpu 214 mem 3537 B/w 4073
zookeeper 66000 local r 0.845/4.176/25.592 w 3.344/10.24/28.74 lag 1.9 cpu 190 mem 3553 B/w 9987
swapline 66000 linearizable r 2.013/4.745/11.2 w 5.417/10.153/19.121 lag 1.4 cpu 111 mem 293 B/w 5286
swapline 66000 linearizable r 2.003/4.641/14.114 w 5.364/10.659/51.346 lag 1.6 cpu 106 mem 293 B/w 5231
swapline 66000 serializable r 1.225/2.994/13.324 w 5.906/12.473/59.858 lag 1.3 cpu 86 mem 294 B/w 5240
```
