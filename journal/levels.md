# Levels

## The problem
CBOR readers skip keys that they do not know. That lets versions mix, and it also means that a site on 7496711 would run a spec with a new field as if the field
were not there, and say `running`.

## What a spec needs
A list of the new fields has to be remembered by whoever adds one, and forgetting is silent. So the list is of the old ones, and is closed. Any other key that is set
needs level 2. The rule that follows is that a new field's zero value must mean the old behaviour, and a test holds the default app to it.

## Going back
The ground cannot tell a program's level from its bytes. Three ways to keep a raised site from running an older one were weighed.

| Way | Result |
|---|---|
| The upgrade's spec declares its level | The released ground refuses the unknown field, so the first upgrade could not carry it |
| A mark in the data directory that old programs refuse | A relay whose upgraded program is damaged falls back to the installed one. With the mark it would never start again, and nobody is there |
| The ledger remembers the upgrade under which the site was raised, and a candidate tells its guard its level | Chosen. The first refuses at once what is known, and the second catches an old program that is deployed as new, or that the crew reverts to |

The ledger's rule is stricter than it need be: once a site was raised under an upgrade, `remove lodestar` stays refused even if newer packages were installed since.

## A wiped node
It runs its installed program, which may be below the level. So the app `lodestar`, and the answer to a plea that came in the clear, are never encrypted,
and an upgrade's spec may use no newer field.
