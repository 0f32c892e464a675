# Splitting the plan's state

**Problem.** One type with 196 methods held the signers' clocks and votes beside one treasury's coins and rules. The fee rate in use was a field of the signers' market, and the list of templates in flight knew the treasury's script. No second treasury could share the order.

| option | verdict |
|---|---|
| A package for each part | The compiler would guard the borders. But records, flights and events would have to export nearly every field. |
| **Types in one package, and the wallet apart** | The group has no pointer to an account. An account names the five things that it uses of the group. The exported `Treasury` routes between them, so no caller changed. |

The golden history, hashed without its stored pages, was the same before and after.

## What many treasuries still need

- An account's other pages have no treasury's number in their keys, and requesters are numbered in its rules.
- A template doesn't say whose it is.
- Each epoch visits the account for its timer, rate, volume and held requests, and shows it every clock.
- An account with one coin takes 10 KB of memory. It is still a large type, of about 130 methods.
