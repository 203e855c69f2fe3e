# Reading YAML by the receiving type

## The problem
A wrong file must get its file, line and cause, and users' text must stay text. YAML decides a scalar's type from its
spelling: `1.10` is the float 1.1, `010` is eight, and `no` may be false. An app's `env: {VERSION: 1.10}` must reach the
process as `1.10`.

## Options
| Option | Why not, or why |
|---|---|
| The library's decoder, in strict mode | A scalar is typed before the field is known. A check made after decoding, such as a node number used twice, has no line to point at |
| Decode, then look up each failing path in the tree | Gives lines, but still converts text, and needs a second walk to list the keys that could have been meant |
| The library's parser, and a walk of our own over its tree and the Go type | Chosen. About 300 lines. The field's type reads the scalar as typed, the walk notes every field's line for later checks, and it knows the valid keys at each place |

Only the third was built.

## Limits that the walk made necessary
Aliases can expand a small file without bound, and a merge key can include itself. The walk counts values and stops at
about a million, and stops merges 32 deep. Open brackets are counted before parsing, and 500 is the most.

`1.000` as a size is refused: in much of the world it means a thousand.
