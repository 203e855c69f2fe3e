# Coding floats as floats

## The problem
At 7496711 a bfloat16 model of 127.9 MB took 101.0 MB to install, where xz takes 91.5, and its fine-tune 51.2 MB, where bsdiff takes 44.6.
A byte model does not know that every second byte is an exponent, nor that a change of one in the last place can carry into the byte before.
A throwaway coder that was told the width reached 84.54 and 31.23 MB. Both pairs are synthetic: Gaussian draws at the scales of three real OCR models.

## Finding the numbers
| Option | Verdict |
|---|---|
| Read safetensors, GGUF, ONNX, npy and PyTorch's zip | Five readers, and none would know a unit that begins in the middle of a file |
| Judge each 4 KiB by the spread of its exponents, for each width and alignment | Chosen. It took no 256 KiB stretch of 1,765, from a Go program, a JavaScript tree, a Python environment and jars, for weights |

Two readings cost alike. A float16 read as bfloat16 has an exponent eight times as spread and three bits less of mantissa, so a wide spread counts
against bfloat16. A float32 that was widened from bfloat16 read as pairs of 16 bits, at 2% more, until trailing zeros were counted in its favour.

A fine-tune shares no run of bytes with its base, so no matcher finds it once a header's length has changed. Its signs hardly change and are as
good as random, so 32 in a row are its fingerprint.

## The model
Context mixing was not tried. The contexts are few and known, and a 4 GB model needs speed more than the last percent. Each decision is one counter.

| Step, in units of 8 MiB | Install, bytes | Fine-tune, bytes |
|---|--:|--:|
| Exponents by a running mean magnitude; changes as a count of representable numbers | 84,167,085 | 31,575,877 |
| A number that is smaller than the change is coded afresh (a fine-tune 20 times as strong: 4.76 to 4.34 MB) | 84,170,529 | 31,552,317 |
| A slower middle scale; rejected | 84,226,412 | 31,651,181 |
| A faster slow scale | 84,163,135 | 31,545,417 |
| The base's own change of scale as a context; rejected, since it gains nothing | | 31,539,368 |
| Three modelled bits of each change, not one | | 31,432,244 |
| How near the number is to a power of two | | 31,349,862 |

We guessed that the fine-tune lost most to the jumps of scale between rows. It lost more at powers of two, below which numbers lie twice as close.
It stays 0.4% above the throwaway coder.

Not tuned on, against zstd's better level, at the last step:

| Input | Bytes | Floats | zstd |
|---|--:|--:|--:|
| The three real ONNX files, as they are | 16,146,806 | 13,520,161 | 15,006,251 |
| Their weights as bfloat16 | 7,991,602 | 5,337,412 | 6,325,174 |
| As float16 | 7,991,602 | 6,800,682 | 7,459,971 |

These were printed during the tuning, but no choice was made by them. One core codes 20 to 35 MB a second each way, on a busy machine.

## A swift coder
At 20 to 35 MB a second, 2 GB of weights took 269 processor seconds to make and 165 to apply. The goal was 80 MB a second, for at most 5% more bytes.

The old coder learns the scale as it goes, and so codes a bit at a time. The new one is told: the encoder sends the mean size, or the mean change, of each 64 numbers.
That and the earlier number's exponent sort one symbol for each number into 66 streams, each with a static FSE table, and the other bits go as they are.

We expected to spend most of the 5%. On the test's Gaussian rows it costs 0.2 to 0.6%, in all three formats, alone or tuned by 1% or 20%: knowing a group's
true scale makes up for not following it. Real weights were not at hand, and rows shorter than a group will cost more.

`BenchmarkCoders`, in MB a second on one core of a machine so busy that the old coder ran at half its usual speed:

| | Old: encode | Decode | Swift: encode | Decode |
|---|--:|--:|--:|--:|
| Install | 10.8 | 11.7 | 67 | 108 |
| Fine-tune | 11.7 | 12.5 | 49 | 77 |

It is part of format 3, at the rough and raw efforts. Raw used to send floats through zstd.

**The goal was missed by the machine.** On a quiet core the same encoder does 101 MB a second for an install and 85 to 87 for a fine-tune, in three runs. Keeping the bit writer in registers
took the install to 134 to 137, with the same bytes. Taking the branches out of a change gave 73 to 88, no gain: most changes are small, and leave no bits to write. That was put back.
