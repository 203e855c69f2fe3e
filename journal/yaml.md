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

## One library, where there were four
We counted three: `goccy/go-yaml` for our own files, and `sigs.k8s.io/yaml` over `go.yaml.in/yaml/v2` for manifests, kubeconfigs and `get`.
`go mod why` showed a fourth, `go.yaml.in/yaml/v4`, which the schema generator links whatever we choose.

Two things had to stay: every file that 7496711 read, and a manifest's meaning to kubectl. So each candidate was compared with the old readers on
about 90 awkward values in up to six positions, and v4 also with v2 on the 2,900 YAML files in the module cache, the YAML test suite among them.

| Library | Found |
|---|---|
| goccy | Wrong answers: it drops a tab inside a plain value, and doubles a blank line in folded text at a file's end. Not fit for manifests |
| v2, v3 | They read what kubectl reads, but refuse valid YAML that our files may hold: `[curl, http://a/?b=c]`, `[:80]`, `"a\/b"`. v2 gives no lines |
| **v4** | Refuses only YAML that is invalid, and `%YAML 1.2`. Its nodes have lines and resolved aliases, so the walk got shorter |

I expected v4 to be a plain swap. But it is stricter than kubectl where people really stray: `[cat, -]`, `"it\'s"`, `"a"# note`, and the two escapes that JSON
writes for an emoji. And `{port:80}`, which goccy read as meant, became a key without a value, silently. `mend.go` rewrites those forms, only at the place where
the parser stopped, so no valid file changes. Rewriting the text beforehand would have needed a second scanner to tell quoted from plain.
Each mend parses the file again, so 16 MiB of parsing ends them.

Still refused, with their line, though 7496711 read them: a raw control character, and unquoted text that begins with `%` or `,`, or that has `: `, `]` or `}`
or ends in a colon inside brackets. Now refused on purpose: `!important` and `&pass`, which were read as empty.

Manifests get their own short walk, since kubectl follows YAML 1.1 and two habits of its own: `<<` replaces the keys above it, and the last line always
ends. The second we had wrong, though we used kubectl's own library: its stream reader adds the line end. A test now compares with kubectl itself.
Some differences from it remain in forms that no manifest should have, such as `[?x]`, `[a:]` and an anchor with a colon in its name.

Files of up to 8 MB that were made to be awkward, read once each by `deploy`:

| | goccy | v4 |
|---|---|---|
| 500,000 keys | 1,106 s, 1.7 GB | 2.2 s, 0.4 GB |
| A list of 4 million | 9.8 s, 3.0 GB | 7.2 s, 1.4 GB |
| 3 million nested `- ` | Out of memory at 6 GB | Refused in 0.2 s |

The program shrank by 0.8 MB, with the other dependencies' updates.

## Limits that the walk made necessary
Aliases can expand a small file without bound, and a merge key can include itself. The walk counts values, and long texts by their size,
and stops about a million beyond what the file itself holds. It stops merges 32 deep. The parser stops nesting at 500.

`1.000` as a size is refused: in much of the world it means a thousand.
