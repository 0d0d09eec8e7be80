# What a view stores besides its text

A view was planned anew from its text with the reader's names, columns and zone, so a new property, another token or a client's zone could change its rows.

| option | verdict |
|---|---|
| Store the plan | No. It would make DataFusion's plans a stored format, and a table has new storage after each replacement. |
| Store the text with every name qualified | No. A syntax tree does not always print to text that parses back to it. |
| Refuse changes that affect a view, as PostgreSQL does | No. A reader's view would block a feed's new property or another owner's `DROP VIEW`, and the refusal would disclose it. |
| Store the text, the zone, and the columns and owner of each relation | Chosen. A relation whose columns have changed gets a projection, so other plans are as before. |

An inner view is identified by its owner, not by a random id, so that dropping and creating it again, and restoring a backup, keep its readers working. For that, a
replacement by an administrator keeps the owner.

Only constants that become `timestamptz` take the saved zone, as in PostgreSQL. Planning the whole view in that zone would be simpler, but
`timestamp::date` would stop following the reader, which views of daily totals rely on.
