# Six errors in the workbench's downloads and saves

**Found by** an independent model test of the clients. The tests are in `crates/workbench/tests/test_downloads_and_saves.py`.

| how it showed | cause | fix |
|---|---|---|
| After `abandon-data`, a CSV had 933 of 1,000 users and no mark. | The CSV ignored the response's warning. | It has the column `has_lost_events`, like a flat result. So has the CSV of a number's users. |
| A breakdown by `model` gave two columns of that name. | The names were not compared. | The prefix `group_`, as in a flat result. |
| After a lost reply and a colleague's change, Replace stored nothing. | A new dialog reused the idempotency key of the old one. | A key belongs to one dialog. |
| An edit made while Save waited for the list of reports was not saved. | The query was read before the wait. | It is read when the dialog opens. |
| `"timezone": null` showed an error. | A default parameter applies only to `undefined`. | Null is UTC too. |
| `now-1w` marked no control. | The page failed to resolve it before the server could name the field. | A bound with an unknown unit is sent as it is. |

**Cost.** None was found.
