# The fourth release's figures: every run

**Status:** current, for e0a1d19b.

`docs/performance.md` at 970633f8 has the tables, the commands and the hardware. There was about an hour, on three fresh virtual machines in turn. Every run that was started on them is here, and none had a wrong answer or lost a lease.

## What to keep in mind

- **The fleets were run twice.** The first host kept 3.8 to 12.6 processors waiting in all eighteen fleet runs, and three of nine were held. So the whole set was run once more, with new seeds, on the second machine, where nine of nine were held.
  The choice was made before those runs, and the manual gives both sets. To save time, the third release took only one turn for each fleet in the second.
- **Steady write p99 at 8 GB may have regressed:** 31, 28 and 9.7 ms, against 11 and 16. The two bad runs were on the second machine, and the good one on the third. It is 10 to 15 ms later in the same runs, and 8 to 11 with 1 GB.
  My guess is work on the disk that is left from loading and restarting. No profile was taken. The third release's third run was dropped for time.
- **The third machine's disk stayed quick.** The 60,000 writes a second [fail on a slow one](../decisions/storage/bytes-for-a-write.md).
- **Puts and compare-and-swaps were not driven past their peak.** Nothing was refused, so the figures are lower bounds over 5 s, with 8.4 of nine cores busy. Another machine made 153,000 to 160,000 puts.
- **Planned, but cut for time:** `watchers`, `push`, `forgotten`, `cold`, `bench wide`, the baseline at 8 GB, and repeats of everything that ran once.

## The runs of `swapline bench`

`A>B` is the steady figure, and then the one in the fault. `r` is a linearizable read, `w` a write, `ev` watch delay and `lag` the generator's, in ms. `rmax` is the longest attempt at a read.
`late` is late-read seconds, `catch` the catch-up in seconds, `MB` a replica's anonymous memory, `us` the CPU for a request, `dev` the device's MB written a second, and `host` the processors kept waiting.
`new` is e0a1d19b. A run of an older build with no `catch` gave up after its steady stretch.

```
load       build   seed  gates r50     r99      rmax     w50     w99      ev99     lag99    late   catch MB      us  dev      host
First machine
kubernetes new     45101 FAIL  18>23   76>96    158>219  58>113  328>1049 377>2163 15>18    2.5    16.6  509>591 179 393>492  12.6
kubernetes 9055fe2 45101 FAIL  63      201      293      111     2294     2425     15       -      -     594     317 362      12.0
proxied    new     45101 FAIL  8.1>23  44>113   117>254  19>46   61>311   84>639   11>33    2.1    9.33  504>609 142 224>339  10.5
proxied    9055fe2 45101 FAIL  5374    7995     5030     53      721      5374     147      -      -     666     411 9.6      11.9
direct     new     45101 FAIL  23>82   127>655  304>1124 37>113  119>1409 242>1343 38>319   9.8    10.8  597>738 101 85>167   10.7
direct     9055fe2 45101 FAIL  442     5374     2355     209     918      1114     1638     -      -     627     133 14       7.8
kubernetes new     45102 FAIL  9>8.1   40>49    88>111   24>25   70>82    76>1376  8.2>6.7  0.11   7.4   415>497 191 398>564  9.8
kubernetes 9055fe2 45102 FAIL  56      393      578      197     2556     3015     14       -      -     647     325 365      11.6
proxied    new     45102 pass  4.7>4.4 25>36    90>156   13>11   45>43    63>590   6>7.3    0.024  3.63  512>562 151 229>417  6.3
proxied    9055fe2 45102 FAIL  68      197      327      49      201      229      6.4      -      -     462     233 257      4.8
direct     new     45102 FAIL  4.2>5.5 17>52    105>174  8.7>10  25>60    38>82    4>9.7    0.086  2.66  572>671 110 100>204  4.1
direct     9055fe2 45102 FAIL  18      184      352      35      262      279      14       -      -     609     127 133      5.3
kubernetes new     45103 pass  2.8>2.9 12>32    34>195   7.8>9.7 25>50    24>852   2.4>2.4  0.067  5.35  410>453 214 411>619  3.8
kubernetes 9055fe2 45103 FAIL  26      115      144      102     852      868      2.7      -      -     510     281 631      3.8
proxied    new     45103 pass  2.9>3.3 13>38    34>148   7.7>8.2 22>38    43>500   4.2>5.9  0.04   3.54  526>529 169 234>443  4.2
proxied    9055fe2 45103 FAIL  65      197      299      51      168      217      6.4      -      -     462     233 291      3.8
direct     new     45103 FAIL  5>7.3   23>84    59>187   10>14   34>92    60>139   5.4>32   0.44   4.04  571>694 109 105>225  5.3
direct     9055fe2 45103 FAIL  10      176      296      20      188      229      7.6      -      -     584     128 135      4.1
Second machine
kubernetes new     45104 pass  1.8>2   6.3>13   18>68    4.7>6.1 13>52    13>721   0.88>1   0.0037 5.29  412>521 238 420>598  0.1
proxied    new     45104 pass  2>2     9>30     32>187   4.9>4.9 14>30    37>500   3.9>5.9  0.019  2.66  483>502 185 241>460  0.4
direct     new     45104 pass  2.6>3.5 10>24    56>74    4.9>5.6 14>30    29>45    2.7>5    0.0073 1.55  591>640 121 114>150  0.1
kubernetes new     45105 pass  1.8>1.9 5.4>10   25>40    4.6>5.1 11>21    12>705   0.8>1    0      4.16  340>453 233 415>610  0.0
kubernetes 9055fe2 45105 FAIL  17      106      128      37      999      1016     1.3      -      -     514     303 635      0.0
proxied    new     45105 pass  1.8>1.8 7.9>23   36>172   4.5>4.4 12>26    35>442   3.7>4.5  0.0092 2.51  526>516 188 250>488  0.0
proxied    9055fe2 45105 FAIL  42      143      186      113     184      152      4.6      -      -     476     247 391      0.0
direct     new     45105 pass  2.5>3.3 8.7>39   30>84    4.5>5.2 13>48    26>80    2.2>4.5  0.023  1.47  556>651 121 125>172  0.0
direct     9055fe2 45105 FAIL  4.4     100      231      9.7     117      152      2.8      -      -     558     132 138      0.0
kubernetes new     45106 pass  1.8>2   5.9>13   30>40    4.7>5.4 12>34    12>672   0.9>1    0      4.19  378>480 236 417>659  0.0
proxied    new     45106 pass  1.7>1.8 7.9>30   39>146   4.4>4.5 12>30    35>508   3.8>6    0.014  2.61  493>513 185 248>453  0.0
direct     new     45106 pass  2.6>3.5 8.7>23   23>77    4.7>5.8 12>26    26>42    2.4>5.2  0.0045 1.52  570>633 122 118>171  0.0
8 GB       new     45121 pass  1.9>2   4.1>5.8  11>59    3.5>4.6 31>15    30>22    0.9>1    0.0015 4.31  396>502 169 118>931  0.0
8 GB       9055fe2 45121 pass  2.2>2.3 5.1>6.5  18>45    6>6.5   11>16    11>24    1>1.1    0      12    371>412 162 163>609  0.0
8 GB       new     45122 pass  1.9>2   4.2>5.2  33>27    3.3>4.4 28>10    27>19    0.9>0.9  0      3.86  403>491 166 122>890  0.0
Third machine
8 GB       9055fe2 45122 pass  2.3>2.4 5.1>6.8  15>37    6.3>6.5 16>17    16>26    1>1      0      12.4  368>412 174 164>612  0.0
8 GB       new     45123 pass  2.2>2.2 5>5.6    14>26    4.2>4.7 9.7>12   9.5>20   1.2>1.1  0      4.42  415>477 178 111>920  0.4
1 GB       new     45131 pass  1.9>1.9 3.8>5    11>28    3.3>3.4 11>9.7   10>76    0.9>0.9  0      0.786 292>315 145 107>115  0.0
1 GB       f0c38e8 45131 FAIL  12      258      427      20      258      279      5.6      -      -     990     314 349      0.0
1 GB       new     45132 pass  1.9>1.9 3.9>5.5  12>32    3.5>3.4 7.7>10   7.7>62   0.9>0.9  0      0.806 300>315 150 105>123  0.0
1 GB       f0c38e8 45132 FAIL  13      311      558      22      258      336      5        -      -     1001    317 350      0.0
1 GB       new     45133 pass  1.9>1.8 4.2>5.1  17>59    3.4>3.3 7.7>10   7.6>21   1.1>0.9  0.0005 0.773 289>318 148 114>120  0.0
1 GB       f0c38e8 45133 FAIL  508     3736     4217     836     3080     3408     57       -      -     1757    438 292      0.0
  With TLS and authentication, at 190,000 machines
kubernetes new     45141 pass  2>2     6.4>10   26>40    5>5.4   13>27    14>672   1.1>1.2  0      4.25  330>437 323 332>536  0.1
proxied    new     45141 pass  1.7>2   7.2>17   26>184   4>4.6   11>23    33>319   3.6>4.4  0.0001 3.36  430>473 244 220>397  0.0
direct     new     45141 FAIL  2.9>7.4 10>55    28>108   5.5>12  15>57    26>123   2.4>7.6  0.1    2.46  787>847 162 100>181  0.1
  Heavy writes, which took turns
60,000/s   new     45111 pass  2.3>2.6 9>27     23>109   7.4>9   18>59    22>492   2.1>2.8  0.022  4.93  343>414 219 777>1223 0.1
60,000/s   new     45112 pass  2.3>3.2 8.4>37   25>93    7.6>13  18>143   22>193   2.2>3.3  0.024  5.76  344>639 218 783>1117 0.1
60,000/s   new     45113 pass  2.2>2.9 8.7>31   23>68    7.3>12  18>127   22>541   2.4>3.1  0.012  7.06  321>614 215 774>1054 0.0
puts       new     45111 pass  11      43       68       36      129      121      0.69     -      -     437     49  520      0.0
puts       new     45112 pass  11      46       55       36      86       84       0.74     -      -     453     49  501      0.0
puts       new     45113 pass  17      48       68       76      160      156      0.78     -      -     415     50  506      0.0
compares   new     45111 pass  16      68       86       119     242      242      0.94     -      -     494     56  441      0.0
compares   new     45112 pass  14      51       58       62      303      303      0.99     -      -     492     55  484      0.0
compares   new     45113 pass  8.2     36       38       23      68       72       0.82     -      -     409     55  455      0.0
  At 325,000 machines
kubernetes new     45142 pass  2.2>2.7 9.5>24   37>66    5.5>8.4 17>43    17>983   1.1>1.2  0.0038 5.51  431>649 197 533>723  0.0
proxied    new     45142 pass  2.5>2.6 13>38    54>116   5.9>6.3 18>37    44>557   4.4>4.9  0.043  4.05  552>575 155 310>500  0.1
direct     new     45142 pass  3.7>5.1 17>48    62>116   6.8>8.2 23>56    38>72    4.6>11   0.065  2.72  624>716 103 139>271  0.0
  Failures, in the fleets that the manual names, and the crowd
kill       new     45151 pass  2.9>3.1 9.5>238  23>255   5.5>5.6 13>303   31>352   2.7>4.5  0.28   -     543>586 123 128>89   0.1
hang       new     45152 pass  2.4>3.2 11>31    23>80    6.3>9.2 18>541   18>705   1>1.2    0.027  5.84  329>814 244 404>703  0.1
dark-zone  new     45153 pass  1.8>1.7 7.9>5112 30>244   4.5>4   12>5010  35>11534 3.9>14   5.1    4.05  455>609 180 254>238  0.0
power-cut  new     45154 FAIL  1.7>10  9>1671   21>1203  4.4>9.2 13>1278  35>3211  3.6>4.9  2.6    2.82  431>551 185 243>248  0.0
overload   new     45155 pass  1.9>2.9 6.5>24   20>72    4.9>7.6 14>50    14>51    0.9>1.5  0.011  -     338>508 224 406>580  0.0
silence    new     45156 pass  1.9>1.7 6>5112   12>230   4.9>4.4 12>5008  13>11796 0.9>15   2.6    -     304>443 225 435>281  0.0
rolling    new     45157 pass  2>1.9   7.2>12   32>116   5.1>5.2 12>58    12>60    0.9>1    0.024  1.03  303>467 228 413>446  0.0
crowd      new     45161 pass  82>84   233>193  420>378  90>76   344>184  262>188  125>33   7.1    4.05  480>633 56  96>353   0.1
```

| Run | Writes that failed in the fault | Of those, refused | Reads that failed |
|---|---|---|---|
| Direct, 45101 | 4,424 of 160,141 | All | None |
| `kill-leader` | 325 of 55,872 | All | None |
| `silence-leader` | 106,693 of 665,690 | 49,108 | 28,305 of 305,757 |
| `dark-zone` | 105,462 of 908,119 | 43,630 | 53,972 of 784,813 |
| `power-cut` | 20,616 of 186,112 | 3,846 | None |

No write or linearizable read failed in any other run of e0a1d19b. A frozen replica's clients take up to 12 s to notice. I did not look into why replicas refused so many writes in those two runs, which is about a second's worth or two.
The overloaded Kubernetes fleet was served 88,936 writes and 40,102 reads a second. The crowd's bystander waited at most 156 ms.

## Beside etcd and ZooKeeper

On the first machine, in this order. Each cell has read p50/p99 and write p50/p99 in ms, and the µs of CPU for a request. The manual leaves out the first step, except for etcd, which had only that one.

| System | Host | First step | Second | Local reads | MB |
|---|---|---|---|---|---|
| Swapline | 1.0 | 1.95/4.6, 3.62/9.19, 106 | 2.05/4.94, 3.83/8.86, 103 | 1.29/3.17, 4.37/9.6, 84 | 295 |
| ZooKeeper | 3.8 | 16.4/149, 13.3/78.6, 183 | 13.1/44.1, 10.7/31.6, 167 | 1.67/7.5, 5.87/17.8, 154 | 3,528 |
| etcd | 1.8 | 354/2,800, 280/10,000, 280. 2,951 writes failed | | | 917 |
| Swapline | 0 | 1.72/3.71, 3.0/6.78, 104 | 1.74/3.76, 3.06/7.23, 104 | 1.16/2.75, 3.55/7.48, 84 | 296 |
| ZooKeeper | 0 | 4.59/51.3, 3.84/30.6, 221 | 3.98/21.6, 3.43/17.5, 215 | 0.67/3.79, 2.71/7.99, 189 | 3,259 |
| etcd | 0 | 49.1/652, 39.4/469, 274 | | | 511 |
| Swapline | 0 | 1.74/3.84, 3.03/7.37, 107 | 1.73/3.55, 3.0/6.46, 105 | 1.16/2.58, 3.58/8.81, 85 | 291 |
| ZooKeeper | 0 | 4.43/17.7, 3.72/12.5, 225 | 4.15/18.7, 3.53/15.1, 219 | 0.71/4.31, 2.88/10.1, 192 | 3,246 |
| etcd | 0 | 90.9/1,090, 72.1/681, 282 | | | 570 |

The plot's two runs, on a fourth machine whose host kept 0.5 processors waiting in etcd's:

```
Swapline, 1.1 GB: passed, 0 wrong | late-read s 0.0000 | longest read 9.26 ms > 21.8 ms | read p99 4.03 ms > 3.07 ms | write p99 15.4 ms > 7.04 ms | catch-up 700 ms | memory 291 MB > 295 MB | 420 µs a request
etcd, 1.5 GB: 2 gates FAILED, 0 wrong | late-read s 2.6621 | longest read 80.8 ms > 5.01 s | read p99 42.0 ms > 5.01 s | write p99 32.3 ms > 4.98 s | catch-up 8.50 s | memory 1.7 GB > 2.0 GB | 798 µs a request
```

## Pipelined reads

On the second machine, in turns of 3 s, with 64 in flight on each of 30 connections.

| | Reads a second | CPU a read, µs |
|---|---|---|
| e0a1d19b | 823,835; 866,343; 788,978 | 9.9, 9.5, 10.5 |
| 9055fe2 | 575,842; 616,414; 635,072 | 14.2, 13.2, 12.8 |
