openapi: 3.0.3
info:
  title: Quorate
  version: "1"
  description: |
    Ask a group of signers to pay withdrawals, each exactly once, and follow them.

    Every signer of a group serves this API and gives the same answers. Amounts are whole satoshis.
    An error says whether it is `final`. If it isn't, or no answer came, the outcome is unknown:
    send the same withdrawal under the same id, to any signer. Believe an answer only with a receipt,
    or from more signers than the group tolerates liars (three, for 5-of-7).

    The members can change. Each answer then has the header `Quorate-Era`, with the era in which the latest
    took their seats; if that is later than yours, call `eras`. Believe nothing unless a quorum (five) of
    the members has answered within the last minute, with no later era and without `Quorate-Era-Ended`.

    Unknown query parameters and unknown fields are refused. Answers may gain fields.
security:
  - credential: []
paths:
  /v1/treasuries/{treasury}/withdrawals:
    parameters:
      - $ref: "#/components/parameters/treasury"
    post:
      operationId: submit
      summary: Submit, cancel, approve, reject or speed up withdrawals
      description: |
        Answers once a quorum has the batch on disk, with one result for each item, in order.
        A bad item gets an `error` in its result and disturbs no other. The body is at most 256 KiB.
      security:
        - key: []
          signature: []
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/receipts"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [withdrawals]
              properties:
                withdrawals:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    oneOf:
                      - $ref: "#/components/schemas/Withdrawal"
                      - $ref: "#/components/schemas/Cancel"
                      - $ref: "#/components/schemas/Bump"
                      - $ref: "#/components/schemas/Release"
                if_short: { type: string, enum: [retry], description: "A lack of funds then records nothing, and is answered with `short_of_funds`." }
      responses:
        "200": { $ref: "#/components/responses/Results" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: list
      summary: List requests
      parameters:
        - name: since
          in: query
          description: Only requests that were received at this time or later. Those with no `received_at` are listed too, unless they are known to be earlier.
          schema: { $ref: "#/components/schemas/Moment" }
        - name: order
          in: query
          description: Which come first.
          schema: { type: string, enum: [oldest, newest], default: oldest }
        - $ref: "#/components/parameters/requester"
        - name: status
          in: query
          description: Only requests that have this status now.
          schema: { type: string, enum: [pending, received, committed, submitted, confirmed, refused] }
        - name: after
          in: query
          description: The `next` of the page before.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page. It may be short or empty while `more` is true.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Page" }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/status:
    parameters:
      - $ref: "#/components/parameters/treasury"
      - $ref: "#/components/parameters/requester"
      - $ref: "#/components/parameters/wait"
      - $ref: "#/components/parameters/timeout_ms"
      - $ref: "#/components/parameters/receipts"
      - name: Quorate-Item-Errors
        in: header
        description: With true, an id that is `ambiguous` has that error in its own result. Otherwise the whole call has it.
        schema: { type: boolean, default: false }
    get:
      operationId: status
      summary: Read the status of a few ids
      description: No signer answers with an earlier status than any has given before the call.
      parameters:
        - name: id
          in: query
          required: true
          schema: { type: array, minItems: 1, maxItems: 1000, items: { $ref: "#/components/schemas/ID" } }
      responses:
        "200": { $ref: "#/components/responses/Results" }
        default: { $ref: "#/components/responses/Failure" }
    post:
      operationId: statusOfMany
      summary: Read the status of many ids
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ids]
              properties:
                ids: { type: array, minItems: 1, maxItems: 1000, items: { $ref: "#/components/schemas/ID" } }
                treasuries:
                  type: array
                  description: Each id's treasury. ADDRESS.all needs it, and no other path takes it.
                  items: { $ref: "#/components/schemas/Number" }
      responses:
        "200": { $ref: "#/components/responses/Results" }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/treasuries:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: treasuries
      summary: List treasuries, by ascending number
      description: An operator gets all, and needs a credential for /all if there are several. A requester gets those that list its key at ADDRESS.all, and the path's alone elsewhere.
      parameters:
        - name: from
          in: query
          description: The `next` of the page before.
          schema: { $ref: "#/components/schemas/Number" }
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [treasuries, next, more]
                properties:
                  treasuries: { type: array, items: { $ref: "#/components/schemas/Treasury" } }
                  next: { type: integer, format: int64 }
                  more: { type: boolean }
                  count: { type: integer, format: int64, description: How many the group has. Only operators are told. }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/deposits:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: deposits
      summary: List the treasury's deposits, oldest first
      description: They are kept for ever. Opening coins are not listed, nor are deposits under release 0.4.0 or earlier.
      parameters:
        - name: after
          in: query
          description: How many to skip, which is the `next` of the page before.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page. It may be short while `more` is true.
          content:
            application/json:
              schema:
                type: object
                required: [deposits, next, more]
                properties:
                  deposits: { type: array, items: { $ref: "#/components/schemas/Deposit" } }
                  next: { type: integer, format: int64 }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/screened:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: screened
      summary: List the deposits that were ever frozen, oldest first
      description: Never credit these. One that is released comes as a deposit too.
      parameters:
        - { name: after, in: query, description: "The `next` of the page before.", schema: { type: integer, format: int64, minimum: 0, default: 0 } }
        - { name: until, in: query, description: "The highest `number` to list.", schema: { type: integer, format: int64, minimum: 0 } }
        - $ref: "#/components/parameters/limit"
        - { name: coin, in: query, description: "Only the one with this coin, as TXID:INDEX.", schema: { type: string } }
      responses:
        "200":
          description: A page. It may be short while `more` is true.
          content: { application/json: { schema: { $ref: "#/components/schemas/Screened" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/uncredited:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: uncredited
      summary: List the payments to closed wallets, oldest first
      description: Never credit these as deposits, since the treasury doesn't get them. At `all`, it covers each treasury that the key may read.
      parameters:
        - { name: after, in: query, description: "The `next` of the page before.", schema: { type: integer, format: int64, minimum: 0, default: 0 } }
        - $ref: "#/components/parameters/limit"
        - { name: set_aside, in: query, description: "List those that wait for a closing to end instead. They are credited if it is cancelled.", schema: { type: boolean, default: false } }
      responses:
        "200":
          description: A page. It may be short or empty while `more` is true.
          content: { application/json: { schema: { $ref: "#/components/schemas/Uncredited" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/unconfirmed:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: unconfirmed
      summary: List the deposits and payments that are not deep enough yet
      description: Never credit these. They are the word of this signer's own Bitcoin node, and the group has agreed on none of it. It takes `.all` too.
      responses:
        "200":
          description: The whole list. It is empty on the simulated ledger.
          content: { application/json: { schema: { $ref: "#/components/schemas/Unconfirmed" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/balance:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: balance
      summary: Read the balance and the present cursor
      description: At ADDRESS.all, all is zero but the epoch, the position and the cursor.
      parameters:
        - name: epoch
          in: query
          description: The figures as of this epoch of the last few seconds, which are the same at every signer. Except in treasury 0, a signer has only epochs since it was asked for the balance.
          schema: { type: integer, format: int64, minimum: 0 }
      responses:
        "200":
          description: The treasury at one point in the order.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Balance" }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/events:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: events
      summary: Follow changes of status, deposits and transactions
      description: |
        An endless stream with one event on each line. A `cursor` line follows every run of events,
        and comes at least every 100 ms from a healthy signer. Resume from it at any signer. The
        events after a cursor are the same at every signer.
      parameters:
        - $ref: "#/components/parameters/requester"
        - name: after
          in: query
          description: A cursor. The default is the present one.
          schema: { type: integer, format: int64, minimum: 0 }
        - name: status
          in: query
          description: Statuses separated by commas, or `none`. The default is all.
          schema: { type: string, example: "confirmed,refused" }
        - name: deposits
          in: query
          schema: { type: boolean, default: true }
        - name: uncredited
          in: query
          description: Include each payment to a closed wallet.
          schema: { type: boolean, default: false }
        - name: transactions
          in: query
          description: Include each transaction of the treasury, once it is confirmed.
          schema: { type: boolean, default: false }
        - name: without
          in: query
          description: >-
            At `ADDRESS.all`, the stream ends with `conflict` while a treasury that once listed the key doesn't.
            Name such treasuries here, with commas between them, to pass over their events. `covers` replaces this check.
          schema: { type: string }
        - name: listings
          in: query
          description: >-
            At `ADDRESS.all`, the `digest` of the key's listings, for a reader that keeps a cursor for each treasury that has
            dropped the key. The stream ends with `conflict` before its cursor moves under any others. It replaces `without` and `covers`.
          schema: { type: string, pattern: "^[0-9]+$" }
        - name: covers
          in: query
          description: >-
            At `ADDRESS.all`, the treasuries that are expected to list the key. The stream ends with `conflict` before its
            cursor moves under any other set. Take the SHA-256 of each number as 4 bytes, and XOR the first 8 bytes of all,
            big-endian. It is ignored for an operator. It misses a treasury that has listed the key and dropped it again, so prefer `listings`.
          schema: { type: integer, minimum: 0 }
        - name: numbered
          in: query
          description: Give each event its `sequence`.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The schema is that of each line.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/Event" }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/confirmations:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: confirmations
      summary: Follow confirmations, with receipts, as early as they are safe to show
      description: |
        An endless stream in the ledger's order. A line has up to 1,000 confirmations of one entry of
        the ledger. One with none comes at least every 100 ms from a healthy signer.
      parameters:
        - $ref: "#/components/parameters/requester"
        - name: after
          in: query
          description: A ledger position of about the last half minute. The default is the present one.
          schema: { type: integer, format: int64, minimum: 0 }
      responses:
        "200":
          description: The schema is that of each line.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/Confirmations" }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/listings:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: listings
      summary: At ADDRESS.all, list the treasuries that list the credential's key, or once did
      description: An operator's key that none has ever listed gets all.
      parameters:
        - name: from
          in: query
          description: The `next` of the page before.
          schema: { $ref: "#/components/schemas/Number" }
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page. It answers even without a quorum.
          content:
            application/json:
              schema:
                type: object
                required: [listings, digest, next, more]
                properties:
                  listings:
                    type: array
                    items:
                      type: object
                      required: [treasury]
                      properties:
                        treasury: { type: integer, format: int64 }
                        requester: { type: string, description: The name that the key has or once had there. }
                        dropped: { type: boolean, description: It no longer lists the key. }
                        reads: { type: boolean, description: The key is a reader's or an approver's there. }
                  digest: { type: string, description: Of all pages. Start again if it changes between two. }
                  next: { type: integer, format: int64 }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/requester:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: requester
      summary: Read the name that the credential's key belongs to, which its receipts must have
      parameters:
        - name: page
          in: query
          description: At ADDRESS.all, the 1,024 treasuries from 1,024 times this on.
          schema: { type: integer, minimum: 0, default: 0 }
      responses:
        "200":
          description: It answers even without a quorum.
          content:
            application/json:
              schema:
                type: object
                required: [name]
                properties:
                  name: { type: string, description: Empty for an operator's key. }
                  former: { type: string, description: The name of a key that is no longer a requester's. }
                  names: { type: array, items: { type: string }, description: "At ADDRESS.all, its name in each treasury of the page, or an empty one. It ends at the last name." }
                  former_names: { type: array, items: { type: string }, description: "Likewise, where it is no longer a requester's." }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/statement:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: statement
      summary: List a period's movements, from the opening balance to the closing one
      description: A balance is the sum of the treasury's confirmed coins. A requester is shown another's payments without requester, id and address.
      parameters:
        - { name: from, in: query, schema: { $ref: "#/components/schemas/Moment" } }
        - { name: to, in: query, description: It is not included., schema: { $ref: "#/components/schemas/Moment" } }
        - name: after
          in: query
          description: The `next` of the page before.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
        - name: until
          in: query
          description: A cursor to end at, by default the present one. Up to the same cursor, all signers give the same rows.
          schema: { type: integer, format: int64, minimum: 0 }
        - name: limit
          in: query
          description: A page has more rows only to finish a shared transaction.
          schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 }
        - { name: format, in: query, schema: { type: string, enum: [json, csv], default: json } }
      responses:
        "200":
          description: A page. It may be short or empty while `more` is true.
          headers:
            Link: { description: "With CSV, the next page. Only the last has a `closing` row.", schema: { type: string } }
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Statement" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/rules/history:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: rulesHistory
      summary: List the changes of rules, oldest first
      parameters:
        - name: after
          in: query
          description: A version, such as the `next` of the page before.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page. It may be short or empty while `more` is true.
          content:
            application/json:
              schema:
                type: object
                required: [changes, next, more]
                properties:
                  changes: { type: array, items: { $ref: "#/components/schemas/Amendment" } }
                  next: { type: integer, format: int64 }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/rules:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: rules
      summary: Read the policy in force and the changes that wait for approvals
      responses:
        "200":
          description: The rules.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Rules" }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/handover:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: handover
      summary: Read what a successor needs of a closed group, beside its requests. For operators only.
      responses:
        "200":
          description: All is zero until the group is closed.
          content:
            application/json:
              schema:
                type: object
                required: [closed, unsettled, requests]
                properties:
                  closed: { type: boolean }
                  unsettled: { type: integer, format: int64, description: Admitted requests that have yet to be confirmed. The list is final once there are none. }
                  requests: { type: integer, format: int64 }
                  names: { type: string, format: byte, description: The requesters and their keys in binary form. }
                  treasuries: { type: integer, description: "How many the group has, if several. handover/treasuries then stands for unsettled and names." }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/handover/treasuries:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: handoverTreasuries
      summary: List what each treasury of a closed group of several hands over. For operators only.
      parameters:
        - name: from
          in: query
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
      responses:
        "200":
          description: Up to 128 treasuries, by rising number.
          content:
            application/json:
              schema:
                type: object
                required: [treasuries]
                properties:
                  treasuries:
                    type: array
                    items:
                      type: object
                      required: [content, unsettled, outdated]
                      properties:
                        content: { type: string, format: byte, description: Its rules at the close in binary form. }
                        unsettled: { type: boolean, description: Its part of the handover is not final yet. }
                        outdated: { type: boolean, description: A vote has changed its rules since the close. }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/handover/requests:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: handoverRequests
      summary: List the requests of all the group's treasuries by number. For operators only.
      parameters:
        - name: after
          in: query
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
      responses:
        "200":
          description: The next requests, without fees and times.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Page" }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/estimate:
    parameters:
      - $ref: "#/components/parameters/treasury"
    post:
      operationId: estimate
      summary: Estimate the fees of withdrawals, as if they were sent now and in this order
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                withdrawals:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    additionalProperties: false
                    required: [address, amount]
                    properties:
                      address: { type: string }
                      amount: { type: integer, format: int64 }
                after: { $ref: "#/components/schemas/Sum" }
                uncounted: { type: integer, format: int64, description: The part of `after` that uses no volume. }
      responses:
        "200":
          description: One for each withdrawal.
          content:
            application/json:
              schema:
                type: object
                required: [estimates]
                properties:
                  estimates:
                    type: array
                    items:
                      type: object
                      required: [fee, limit, allowed]
                      properties:
                        fee: { type: integer, format: int64, description: Consolidations included. }
                        limit: { type: integer, format: int64, description: The bound that its fees would get. }
                        allowed: { type: boolean, description: False if it would be answered with fee_limit or has a refusal. }
                        refusal: { type: string, description: "The code with which the policy would refuse it. volume_limit also stands for short_of_volume, which is not final. With any other code it has no fee." }
                        uncounted: { type: boolean, description: "Its amount uses no volume, being exempt or pending." }
                        tight: { type: boolean, description: "The answer is for one batch with the rows that pass before it. It may be the opposite once those are paid." }
                        waits: { type: boolean, description: "Even in one batch, it is judged only after a review or a wait for coins." }
                        short: { type: boolean, description: "The funds don't cover it, so the fee is that of one input." }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/preview:
    parameters:
      - $ref: "#/components/parameters/treasury"
    post:
      operationId: preview
      summary: Read which held requests a change would release or cancel. For operators only.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [change]
              properties:
                change: { type: string, format: byte }
      responses:
        "200":
          description: Nothing is changed.
          content:
            application/json:
              schema:
                type: object
                required: [touches, largest, missed, cancelled]
                properties:
                  touches: { $ref: "#/components/schemas/Sum" }
                  largest: { type: array, maxItems: 20, items: { $ref: "#/components/schemas/Result" } }
                  missed: { type: array, description: "The ids that a cancel names, and would leave as they are.", items: { $ref: "#/components/schemas/Result" } }
                  cancelled: { type: integer, description: "How many requests of the treasury have been cancelled so far." }
                  behind: { $ref: "#/components/schemas/Sum", description: "The further held requests that a policy may let go on, by stopping those that they wait for. Absent if there are none." }
                  largest_behind: { type: array, maxItems: 20, items: { $ref: "#/components/schemas/Result" } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/unassigned:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: unassigned
      summary: List the payments that a salvage handed over with no id, in all of the group's treasuries. For operators only.
      parameters:
        - name: page
          in: query
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
      responses:
        "200":
          description: Up to 1,024 payments. A page may be empty though there are more.
          content:
            application/json:
              schema:
                type: object
                required: [payments, more]
                properties:
                  more: { type: boolean }
                  payments:
                    type: array
                    items:
                      type: object
                      required: [txid, vout, script, amount]
                      properties:
                        treasury: { type: integer, default: 0 }
                        txid: { type: string }
                        vout: { type: integer }
                        script: { type: string, format: byte }
                        amount: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/charter:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: charter
      summary: Say whether this signer runs the group under the charter with a fingerprint.
      description: A predecessor's operators ask before they send it their funds. They have no key here, so the call needs no credential.
      security: []
      parameters:
        - name: fingerprint
          in: query
          required: true
          schema: { type: string, description: In lower-case hex. }
      responses:
        "200":
          description: The signer's answer.
          content:
            application/json:
              schema:
                type: object
                required: [same]
                properties:
                  same: { type: boolean }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/barred:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: barred
      summary: Say whether an address is in one of the group's wallets that is closed or closing.
      description: Another group's operators ask before they vote to pay it. They have no key here, so the call takes a proof that they have the charter.
      security: []
      parameters:
        - name: proof
          in: query
          required: true
          schema: { type: string, description: "The HMAC-SHA256 of `address`, in lower-case hex. Its key is a hash of the whole charter, which the fingerprint doesn't give: see `Charter.Proof` in the source." }
        - name: address
          in: query
          required: true
          schema: { type: string }
      responses:
        "200":
          description: The group's answer.
          content:
            application/json:
              schema:
                type: object
                required: [barred, known]
                properties:
                  barred: { type: boolean }
                  known: { type: boolean, description: False while the signers have yet to list those wallets' addresses. They do so from plan 8 on. }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/eras:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: eras
      summary: Get the chain of eras, which proves who holds the group's seats.
      description: A caller that has missed a change of members needs it first, so it takes no credential, and is served in any phase.
      security: []
      parameters:
        - name: after
          in: query
          description: Leave the chain out unless it leads to a later era than this one.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
      responses:
        "200":
          description: What the signer knows.
          headers:
            Quorate-Era:
              description: As `era`, and left out for 0. Every answer of the group has it.
              schema: { type: integer, format: int64 }
            Quorate-Era-Ended:
              description: Present while the signer has ended an era and has yet to begin the next. Its answers then count in no roll call.
              schema: { type: boolean }
          content:
            application/json:
              schema:
                type: object
                required: [era]
                properties:
                  era: { type: integer, format: int64, description: The era with which the latest members took their seats; 0 for the founders. }
                  chain: { type: string, format: byte, description: The content of a file charter.eras. }
                  newcomers: { type: array, items: { type: string }, description: "The identities, in hex, with which this signer waits for a seat." }
                  wallet_keys: { type: array, items: { type: string }, description: "The public wallet keys, in hex, with which this signer can sign." }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/approvals:
    parameters:
      - $ref: "#/components/parameters/treasury"
    post:
      operationId: approve
      summary: Deliver an operator's approval of a change
      description: The approval is signed by its operator, so the call needs no credential.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [approval]
              properties:
                approval: { type: string, format: byte }
      responses:
        "200":
          description: The group has ordered it. The rules show whether it counted.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/health:
    parameters:
      - $ref: "#/components/parameters/treasury"
    get:
      operationId: health
      summary: Read this signer's view of itself and its peers
      responses:
        "200":
          description: It answers even without a quorum.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Health" }
        default: { $ref: "#/components/responses/Failure" }
components:
  securitySchemes:
    key:
      type: apiKey
      in: header
      name: Quorate-Key
      description: The requester's Ed25519 public key, in hex.
    signature:
      type: apiKey
      in: header
      name: Quorate-Signature
      description: |
        In hex, the Ed25519 signature of `quorate withdrawals v1`, a newline, the audience, a
        newline, and the exact bytes of the body. The audience is the group's address. If the
        charter's plan_version is 3 or more, add `/` and its fingerprint in hex, so that the
        signature is good under no other charter.
        Under an earlier charter, end the body with its
        tag: see docs/upgrading.md. At `ADDRESS.N`, with N above 0, the audience ends in `/N`.
    credential:
      type: http
      scheme: bearer
      description: |
        `KEY.EXPIRES.SIGNATURE`. KEY is a requester's key or an operator's identity key, in hex.
        EXPIRES is in Unix seconds, at most 24 hours ahead. SIGNATURE is, in hex, the Ed25519
        signature of `quorate read v1`, a newline, `ADDRESS/FINGERPRINT`, a newline, and EXPIRES.
        For treasury N above 0, add `/N` to the fingerprint. With `/all`, it is good for every treasury.
        The header `Quorate-Credential`, in the same form, takes this one's place: see docs/upgrading.md.
  parameters:
    treasury:
      name: treasury
      in: path
      required: true
      description: |
        The group's address for treasury 0, and `ADDRESS.N` for treasury N. `ADDRESS.all` is every treasury that
        lists the key, or all for an operator. It takes POST status, and GET events, confirmations, treasuries,
        balance, requester and health. An operator can also read the group's own rules there.
      schema: { type: string }
    limit:
      name: limit
      in: query
      schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }
    requester:
      name: requester
      in: query
      description: |
        Whose requests. A requester reads only its own, though `statement` tells it a little of
        others'. An operator may name any, must name one to
        read a status, and otherwise gets all. So may a reader or an approver. If the key is or ever was
        a requester's too, it gets that name's, and all with `*`. A stream that names no requester has only the key's
        own requests, and is `forbidden` if the key has never been a requester's, unless it has `status=none`.
      schema: { type: string }
    wait:
      name: wait
      in: query
      description: |
        Hold the answer until every live request has this status or a later one. When time is up,
        the answer is still 200, with the statuses as they are.
      schema: { type: string, enum: [pending, received, committed, submitted, confirmed] }
    timeout_ms:
      name: timeout_ms
      in: query
      description: How long to hold the answer for `wait`.
      schema: { type: integer, minimum: 1, maximum: 60000, default: 30000 }
    receipts:
      name: receipts
      in: query
      description: |
        Add receipts for the results that are pending, received, confirmed or refused, at any age. An old
        one lacks its receipt while too few signers are in touch.
      schema: { type: boolean, default: false }
  responses:
    Results:
      description: One result for each item or id, in order.
      headers:
        Quorate-Silent:
          description: |
            The signers that the group is going on without, as this one sees it, with a bit for each by
            its place in the charter. Any answer may have it. It is only advice on where to send.
          schema: { type: integer }
        Quorate-Reach:
          description: |
            Where signers are far apart, this one's round trip to the others that a payment waits for, in
            milliseconds. Add your own round trip to it, and prefer the signers with the lowest sums. Any answer
            may have it. It is only advice on where to send.
          schema: { type: integer }
        Quorate-Milestone:
          description: |
            The signer's latest milestone, in base64, or `none`. The answer to a submission or a read has it if
            the call has the same header, with the caller's latest. A signer halts if its history lacks that.
          schema: { type: string }
        Quorate-Outage:
          description: |
            The answer to a submission has this if the signer's rounds stood still until less than a second
            ago. It says how many milliseconds ago that began, and ended. It is only advice, by which a
            client can tell an outage from a slow group.
          schema: { type: string, pattern: "^[0-9]+, [0-9]+$" }
      content:
        application/json:
          schema:
            type: object
            required: [results]
            properties:
              results: { type: array, items: { $ref: "#/components/schemas/Result" } }
              receipts: { type: array, items: { $ref: "#/components/schemas/Receipt" } }
    Failure:
      description: |
        The call failed as a whole. Go by `final`: a signed batch that is turned down for anything but
        its body can still be paid. 429 and 503 are never final, and have a Retry-After.
      headers:
        Retry-After:
          description: In seconds, rounded up.
          schema: { type: integer }
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { $ref: "#/components/schemas/Error" }
  schemas:
    Page:
      type: object
      required: [results, next, more]
      properties:
        results: { type: array, items: { $ref: "#/components/schemas/Result" } }
        next: { type: integer, format: int64 }
        more: { type: boolean }
    Number: { type: integer, format: int64, minimum: 0, maximum: 4294967294, description: "A treasury's number. In answers it may be absent if it is 0." }
    Treasury:
      type: object
      required: [treasury, version, paused, closed, addresses, balance]
      properties:
        treasury: { $ref: "#/components/schemas/Number" }
        requester: { type: string, description: The name that the reader's key has there. }
        version: { type: integer, format: int64, description: Of its rules. }
        paused: { type: boolean, description: "By itself, or with its group." }
        due: { type: boolean, description: "It has unpaid requests, and only the group's pause stops it." }
        has_screened: { type: boolean, description: It has ever frozen a deposit. }
        frozen: { type: integer, format: int64, description: The sum of its frozen deposits. }
        moves_wait: { type: string, description: "What keeps its old coins from moving: `closed`, `paused`, `min_fee_rate`, `fee_rate`, `volume_limit` or `requests`." }
        given_up: { type: integer, format: int64, description: "What was written off with old wallets, or paid to the treasury's addresses in closed ones. It is in no other figure." }
        operator_approvals: { type: integer, description: How many operators its reviews need. }
        successors: { type: array, items: { type: string }, description: Every address that its funds were swept to. }
        closed: { type: boolean }
        addresses: { type: integer, format: int64 }
        balance: { type: integer, format: int64 }
    Created:
      type: object
      description: Treasuries that one vote creates.
      required: [first, count, digest]
      properties:
        first: { $ref: "#/components/schemas/Number" }
        count: { type: integer }
        digest: { type: string, description: Of their policies. }
    ID:
      type: string
      pattern: "^[ -~]{1,128}$"
      description: Taken exactly. It belongs to the requester, and is paid at most once, ever.
    Withdrawal:
      type: object
      additionalProperties: false
      required: [id, address, amount]
      properties:
        id: { $ref: "#/components/schemas/ID" }
        address: { type: string }
        amount:
          type: integer
          format: int64
          minimum: 1
          maximum: 2100000000000000
          description: Digits only, and not below the address's dust limit.
        treasury: { type: integer, format: int64, minimum: 0, maximum: 4294967294, description: The treasury that pays it. The default is the path's. }
        if_short: { type: string, enum: [retry], description: "As in the body, for this item alone." }
        approve: { type: string, description: "A requester's name. The item then asks for no payment: the batch's key approves that requester's pending request, if it has this very content." }
        reject: { type: string, description: "Like `approve`, but the key rejects that request, for the `reason`. Its result is `refused` if the id will never be paid, or `pending` while more operators must reject it. With a later status it has the error `too_late`." }
        reason: { type: string, minLength: 1, maxLength: 256, description: "Only with `reject`, which needs it. One line of at most 256 bytes, with no control characters." }
    Cancel:
      type: object
      additionalProperties: false
      required: [id, cancel]
      description: Its result is `refused` if the id will never be paid. With any later status than `unknown`, it otherwise has the error `too_late`.
      properties:
        id: { $ref: "#/components/schemas/ID" }
        cancel: { type: boolean, enum: [true] }
        treasury: { type: integer, format: int64, minimum: 0, maximum: 4294967294 }
    Bump:
      type: object
      additionalProperties: false
      required: [id, bump]
      description: On Bitcoin, it asks for a child that speeds up the request's payment. With no error, they pay the rate together. Otherwise the error is `not_bumped` or `too_late`, and says nothing of the payment.
      properties:
        id: { $ref: "#/components/schemas/ID" }
        bump: { type: integer, minimum: 1, maximum: 2147483647, description: "The fee rate, in satoshis a vbyte." }
        treasury: { type: integer, format: int64, minimum: 0, maximum: 4294967294 }
    Release:
      type: object
      additionalProperties: false
      required: [id, release]
      description: With an approver's key, it lets a frozen deposit into the funds. It makes no request, so its result always has an error. The code `releasing` says that it has counted.
      properties:
        id: { type: string, description: "The coin, as TXID:INDEX." }
        release: { type: boolean, enum: [true] }
        treasury: { type: integer, format: int64, minimum: 0, maximum: 4294967294 }
    Result:
      type: object
      required: [id, status]
      description: With a `conflict` error, the other fields describe the first request under this id.
      properties:
        id: { type: string, description: Empty if the item had no valid id. }
        status: { type: string, enum: [unknown, pending, received, committed, submitted, confirmed, refused] }
        treasury: { $ref: "#/components/schemas/Number" }
        address: { type: string, description: "In lower case if it is bech32. An id that was cancelled before any use has no address and no amount." }
        amount: { type: integer, format: int64 }
        txid: { type: string, pattern: "^[0-9a-f]{64}$", description: From `committed` on. It never changes. }
        vout: { type: integer, minimum: 0, description: "With `txid`, which of its outputs pays the request. It never changes. Release 0.1.0 leaves it out, and it is then 0." }
        requester: { type: string, description: "Its receipt has `N/` before this name, in treasury N above 0." }
        number: { type: integer, format: int64, description: Its place among the group's requests. }
        fee: { type: integer, format: int64, description: "From `committed` on, its equal share of its transaction's fee. No receipt covers this or the times, and an answer with receipts may lack them." }
        received_at: { type: string, format: date-time, description: When a quorum had voted for its record. The first acknowledgement comes before that is known. }
        confirmed_at: { type: string, format: date-time, description: When the group agreed that the ledger had confirmed it. }
        confirmations: { type: integer, description: "How deep a `submitted` payment is, if it is in a block. Only a gateway's status gives this, with `confirmations=true`." }
        adopted: { type: boolean, description: "An earlier group paid it, and the operators added its id after the handover. No receipt covers this." }
        undated: { type: boolean, description: "A time is missing that a later status will have. An answer with receipts doesn't say this, and a gateway's submission does only with `itemize`, or for a cancelled request." }
        waiting: { type: string, description: "Why it hasn't moved on, for people." }
        retry: { type: boolean, description: "The id was known when this call reached the signer, perhaps from the sender's own try at another. A gateway leaves it out." }
        error: { $ref: "#/components/schemas/Error" }
        refusal: { type: string, description: "With a conflict, the code with which the first request was refused, if it was." }
        rejections:
          type: array
          description: Who ended its review, and why. The request is then `refused`, with the code `cancelled`. No receipt covers this. Unless the call has the header `Quorate-Whole-Reasons` with the value true, the list takes at most 3,000 bytes, and long reasons are cut to fit.
          items: { type: object, required: [by, reason], properties: { by: { type: string }, reason: { type: string } } }
    Receipt:
      type: object
      required: [receipt, results]
      properties:
        receipt: { type: string, format: byte, description: docs/receipts.md gives the bytes. }
        results:
          type: array
          description: The indexes of the results that it proves, in the order of its facts. A repeated request is listed once.
          items: { type: integer }
        batch:
          type: string
          format: byte
          description: With format 2, the proof that the receipt's epoch ordered this very batch. docs/receipts.md gives the bytes.
    Confirmations:
      type: object
      minProperties: 1
      properties:
        position: { type: integer, format: int64, description: Every confirmation up to this ledger position has been sent. }
        results: { type: array, items: { $ref: "#/components/schemas/Result" } }
        receipts: { type: array, items: { $ref: "#/components/schemas/Receipt" } }
        error: { $ref: "#/components/schemas/Error" }
    Error:
      type: object
      required: [code, message, final]
      properties:
        code:
          type: string
          description: Later versions may add codes. Go by `final` for one that you don't know.
          enum: [
            overloaded, no_quorum, recovering, halted, timeout, unavailable, paused, closed, undecided, not_bumped, releasing, fee_limit, short_of_funds, short_of_volume, key_not_listed, unknown_treasury, unknown_request, ambiguous,
            malformed, too_large, invalid_id, invalid_address, invalid_amount, invalid_approval,
            bad_signature, bad_credential, unknown_requester, forbidden, not_found, cursor_expired, cursor_ahead, conflict, too_late,
            insufficient_funds, amount_limit, amount_too_small, volume_limit, address_denied, cancelled, expired,
          ]
        message: { type: string, description: For people. It may change. }
        field: { type: string, description: "The field, parameter or header at fault." }
        final: { type: boolean, description: "If false, the outcome is unknown: retry the same id." }
        retry_after_ms: { type: integer }
        treasury: { type: integer, format: int64, description: "With `overloaded` and the field `treasury`, the one that is over its share. Absent if it is 0." }
    Balance:
      type: object
      required: [balance, available, pending, owed, spendable, admissible, fee_rate, coins, waiting, in_flight, epoch, ledger_position, cursor]
      properties:
        balance: { type: integer, format: int64, description: available + pending - owed }
        available: { type: integer, format: int64, description: In confirmed coins that no template spends. }
        pending: { type: integer, format: int64, description: In unconfirmed change that no template spends. }
        owed: { type: integer, format: int64, description: "To requests that have no template yet, and are not held." }
        held: { type: integer, format: int64, description: To requests that are held. Absent if there are none. }
        held_requests: { type: integer, format: int64, description: How many those are. }
        in_review: { type: integer, format: int64, description: To pending requests. Nothing is set aside for them. Absent if there are none. }
        frozen: { type: integer, format: int64, description: "In deposits that are neither released nor gone back. It is in no other figure." }
        frozen_coins: { type: integer, format: int64, description: How many those are. }
        screened: { type: integer, format: int64, description: How many deposits were ever frozen. }
        given_up: { type: integer, format: int64, description: "What was written off with old wallets, or paid to the treasury's addresses in closed ones. It is in no other figure." }
        in_review_requests: { type: integer, format: int64, description: How many those are. }
        spendable: { type: integer, format: int64, description: "The most that the funds allow one new request, after fees." }
        admissible: { type: integer, format: int64, description: "The most that the funds and the volume limit allow one new request, after fees." }
        fee_rate: { type: integer, format: int64, description: In satoshis a vbyte. }
        coins: { type: integer, format: int64 }
        waiting: { type: integer, format: int64, description: The requests that make up owed. }
        in_flight: { type: integer, format: int64, description: Templates that are not yet confirmed. }
        epoch: { type: integer, format: int64 }
        ledger_position: { type: integer, format: int64, description: Ledger entries applied. }
        ledger_height: { type: integer, format: int64, description: "On Bitcoin, the last block that is buried. Nothing later is confirmed." }
        cursor: { type: integer, format: int64, description: The figures count exactly the events up to here. }
    Deposit:
      type: object
      required: [txid, index, amount, address, address_index, origin]
      properties:
        txid: { type: string, pattern: "^[0-9a-f]{64}$" }
        index: { type: integer, format: int64, description: Which output of the transaction it is. }
        amount: { type: integer, format: int64 }
        treasury: { $ref: "#/components/schemas/Number" }
        address: { type: string }
        address_index: { type: integer, format: int64, description: 0 is the treasury's home. }
        wallet: { type: integer, default: 0, description: "The number of the wallet that the address is in. Each wallet has another address for the same index." }
        origin: { type: string, enum: [outside, itself, predecessor], description: Whose coins paid it. Another treasury of the group is outside. }
        confirmed_at: { type: string, format: date-time }
    Screened:
      type: object
      required: [screened, next, more]
      properties:
        screened: { type: array, items: { $ref: "#/components/schemas/ScreenedDeposit" } }
        next: { type: integer, format: int64 }
        more: { type: boolean }
    ScreenedDeposit:
      type: object
      required: [number, coin, status, screened_amount, address, address_index, origin, frozen_at]
      properties:
        number: { type: integer, format: int64, description: "From 1, in its treasury." }
        coin: { type: string, pattern: "^[0-9a-f]{64}:[0-9]+$" }
        status: { type: string, enum: [frozen, releasing, released, returning, returned] }
        screened_amount: { type: integer, format: int64 }
        treasury: { $ref: "#/components/schemas/Number" }
        address: { type: string }
        address_index: { type: integer, format: int64 }
        wallet: { type: integer, default: 0 }
        origin: { type: string }
        frozen_at: { type: string, format: date-time }
        released_by: { type: string, description: The approver's name. }
        return_to: { type: string, description: The address that the operators have voted for. }
        return_txid: { type: string }
    Uncredited:
      type: object
      required: [payments, next, more]
      properties:
        payments: { type: array, items: { $ref: "#/components/schemas/UncreditedPayment" } }
        next: { type: integer, format: int64 }
        more: { type: boolean }
        unrecorded: { type: boolean, description: "The group had further ones before plan 8, which no list has." }
        total: { type: integer, format: int64, description: "The sum of the treasury's: those that are listed, set aside or unrecorded. It is left out at `all`." }
    UncreditedPayment:
      type: object
      required: [number, coin, uncredited_amount, address, address_index, origin, recorded_at]
      properties:
        number: { type: integer, format: int64, description: "From 1, in the group." }
        coin: { type: string, pattern: "^[0-9a-f]{64}:[0-9]+$" }
        uncredited_amount: { type: integer, format: int64 }
        treasury: { $ref: "#/components/schemas/Number" }
        address: { type: string }
        address_index: { type: integer, format: int64 }
        wallet: { type: integer, default: 0 }
        origin: { type: string }
        recorded_at: { type: string, format: date-time }
    Unconfirmed:
      type: object
      required: [depth, deposits, payments]
      properties:
        depth: { type: integer, description: "The confirmations at which a deposit is credited, and a payment is `confirmed`. It is 0 on the simulated ledger." }
        deposits: { type: array, description: "The largest first, and dropped ones last. A signer lists at most 5,000.", items: { $ref: "#/components/schemas/UnconfirmedDeposit" } }
        omits_up_to: { type: integer, format: int64, description: "If the list is full, it may lack deposits of up to this amount." }
        payments:
          type: array
          description: The treasury's own transactions that are in a block, the deepest first. A signer lists at most 5,000.
          items:
            type: object
            required: [txid, confirmations]
            properties:
              txid: { type: string, pattern: "^[0-9a-f]{64}$" }
              treasury: { $ref: "#/components/schemas/Number" }
              confirmations: { type: integer, minimum: 1 }
    UnconfirmedDeposit:
      type: object
      description: It may never arrive. If it does, its `Deposit` has the same `txid` and `index`.
      required: [txid, index, expected_amount, address, address_index, origin, confirmations]
      properties:
        txid: { type: string, pattern: "^[0-9a-f]{64}$" }
        index: { type: integer, format: int64 }
        expected_amount: { type: integer, format: int64 }
        treasury: { $ref: "#/components/schemas/Number" }
        address: { type: string }
        address_index: { type: integer, format: int64 }
        wallet: { type: integer, description: The number of the wallet that the address is in. It is absent for the first. }
        origin: { type: string, enum: [outside, itself, predecessor] }
        confirmations: { type: integer, minimum: 0, description: "0 in the mempool. A reorganisation can lower it." }
        dropped: { type: boolean, description: "It was replaced, evicted or reorganised away. It may still come back." }
    Moment: { type: string, description: "A time as in RFC 3339, or a date, which means its start in UTC.", example: "2027-01-31" }
    Transaction:
      type: object
      required: [txid, kind, requests, amount, fee, confirmed_at]
      properties:
        txid: { type: string, pattern: "^[0-9a-f]{64}$" }
        kind: { type: string, description: "`payment`, `fan_out`, `consolidation`, `merge`, `move`, `child`, `sweep`, `return` or `write_off`. A write-off gives coins of an old wallet up, and its txid is on no ledger. A return's amount and fee are 0 here, since its coin was never credited. More may be added." }
        treasury: { $ref: "#/components/schemas/Number" }
        requests: { type: integer, description: How many it pays. }
        speeds_up: { type: string, description: "For a child, the txid whose fee it raises. Children from before plan 7 lack it." }
        amount: { type: integer, format: int64, description: "What left the treasury, besides the fee." }
        fee: { type: integer, format: int64 }
        confirmed_at: { type: string, format: date-time }
    Statement:
      type: object
      required: [opening, rows, closing, next, until, more, final]
      properties:
        began: { type: string, format: date-time, description: "If the period starts before the books do: the time of `opening`." }
        opening: { type: integer, format: int64, description: The balance before this page's rows. }
        rows: { type: array, items: { $ref: "#/components/schemas/Row" } }
        closing: { type: integer, format: int64, description: The balance after them. }
        frozen_opening: { type: integer, format: int64, default: 0, description: "The sum of frozen deposits before them, which is in no balance." }
        frozen_closing: { type: integer, format: int64, default: 0 }
        next: { type: integer, format: int64 }
        until: { type: integer, format: int64 }
        more: { type: boolean }
        final: { type: boolean, description: "This is the last page, and the period can gain no more rows." }
    Row:
      type: object
      description: A deposit, a paid request, or a transaction that pays no request.
      required: [sequence, confirmed_at, kind, txid, vout, amount, fee, change, balance]
      properties:
        sequence: { type: integer, format: int64, description: That of its event. }
        confirmed_at: { type: string, format: date-time }
        kind: { type: string, description: "`deposit`, `frozen`, or the kind of its transaction." }
        txid: { type: string, pattern: "^[0-9a-f]{64}$" }
        vout: { type: integer, format: int64 }
        requester: { type: string }
        id: { type: string }
        address: { type: string }
        address_index: { type: integer, format: int64, default: 0 }
        wallet: { type: integer, default: 0, description: "Of a deposit: the number of the wallet that its address is in." }
        origin: { type: string }
        received_at: { type: string, format: date-time }
        amount: { type: integer, format: int64 }
        fee: { type: integer, format: int64 }
        change: { type: integer, format: int64, description: What it adds to the balance. }
        speeds_up: { type: string, description: As in a transaction. }
        frozen_change: { type: integer, format: int64, default: 0, description: What it adds to the sum of frozen deposits. }
        frozen: { type: integer, format: int64, default: 0, description: That sum after it. }
        balance: { type: integer, format: int64, description: After it. }
    Amendment:
      type: object
      description: Version 1 of a treasury after the first also has the policy that it began with.
      required: [version, time, voters, change]
      properties:
        version: { type: integer, format: int64, description: That of the rules after it. }
        time: { type: string, format: date-time }
        voters: { type: array, items: { type: string } }
        voided: { type: boolean, description: "It had its approvals, but could no longer take effect." }
        withheld_ids: { type: integer, description: "How many ids of a cancel are left out, because they are another requester's." }
        first_policy: { $ref: "#/components/schemas/Policy" }
        change: { $ref: "#/components/schemas/PendingChange" }
    Event:
      type: object
      minProperties: 1
      description: It has one field, apart from `sequence` and `behind`, which only a numbered stream has.
      properties:
        request: { $ref: "#/components/schemas/Result" }
        deposit: { $ref: "#/components/schemas/Deposit" }
        transaction: { $ref: "#/components/schemas/Transaction" }
        uncredited: { $ref: "#/components/schemas/UncreditedPayment" }
        sequence: { type: integer, format: int64, description: The cursor just after this event. }
        cursor: { type: integer, format: int64, description: Every event up to here has been sent. }
        behind: { type: boolean, description: "Beside a cursor: the signer has yet to read the next events from its archive." }
        error: { $ref: "#/components/schemas/Error" }
    Rules:
      type: object
      required: [version, paused, policy, pending]
      properties:
        version: { type: integer, format: int64, description: A change must name this version to take effect. }
        paused: { type: boolean }
        group_paused: { type: boolean, description: "The whole group is paused, whatever the treasury's own rules say." }
        treasuries: { type: integer, format: int64, description: "At ADDRESS.all, how many the group has." }
        created: { type: array, description: "At ADDRESS.all, the latest creations.", items: { $ref: "#/components/schemas/Created" } }
        closing: { type: boolean, description: "At ADDRESS.all, the operators have voted to end the present era." }
        amended: { type: integer, format: int64, description: "At ADDRESS.all, the version to which the last such vote raised the rules." }
        amendable: { type: boolean, description: "At ADDRESS.all, the group's plan can end an era." }
        replaces: { type: string, format: byte, description: "At ADDRESS.all, the change of a seat with which the era is closing, in binary form." }
        moves: { $ref: "#/components/schemas/MoveBudget" }
        pending_amendments: { type: array, description: "At ADDRESS.all, votes to end the era, to call that off, or to empty old wallets, that wait for approvals.", items: { $ref: "#/components/schemas/PendingChange" } }
        closed: { type: boolean, description: The treasury admits no request ever again. }
        successor: { type: string, description: The address that a closed treasury's funds go to. }
        group_closed: { type: boolean, description: "All of the group's several treasuries are closed, and its ids go to a successor." }
        one_of_several: { type: boolean, description: The group has other treasuries. }
        sole_payer: { type: boolean, description: "The group and its predecessors have had only one treasury and one requester. It is given from version 7 of the plan on." }
        circular: { type: boolean, description: "The treasury keeps its funds, since it has swept such a sum 16 times after the last vote. Unless the sum shrank each time, it is swept within 90 minutes." }
        former_successors: { type: array, description: The addresses that they went to before., items: { type: string } }
        policy: { $ref: "#/components/schemas/Policy" }
        pending: { type: array, description: Changes of the rules that wait for approvals., items: { $ref: "#/components/schemas/PendingChange" } }
        pending_returns: { type: array, description: Votes to send frozen deposits back., items: { $ref: "#/components/schemas/PendingChange" } }
        pending_decisions: { type: array, description: Cancels and assigns that wait for approvals., items: { $ref: "#/components/schemas/PendingChange" } }
    MoveBudget:
      type: object
      description: "What the group may pay to move the coins of its old wallets. The rules have it at ADDRESS.all, while there is one."
      required: [fee_rate, percent, daily]
      properties:
        fee_rate: { type: integer, format: int64, description: "The highest, in satoshis a vbyte." }
        percent: { type: number, description: The most of a coin that goes in fees. }
        daily: { type: integer, format: int64, description: The most satoshis in fees in any 24 hours. }
    PendingChange:
      type: object
      required: [action, digest, approved_by]
      properties:
        action: { type: string }
        digest: { type: string }
        treasury: { type: integer, format: int64, description: 4294967295 stands for the whole group. }
        creates: { $ref: "#/components/schemas/Created" }
        policy: { $ref: "#/components/schemas/Policy" }
        successor: { type: string }
        releases: { $ref: "#/components/schemas/Sum" }
        returns: { type: object, description: The frozen coin that a return spends and where it goes., properties: { coin: { type: string }, to: { type: string } } }
        assigns: { type: string, format: byte, description: The whole of an assign in binary form. }
        replaces: { type: string, format: byte, description: The seat and the card of an amend in binary form. }
        binary: { type: string, format: byte, description: The whole of a move in binary form. }
        cancels:
          type: object
          description: "What a cancel ends: all held requests, one requester's, or any with its ids. A requester isn't shown another's ids."
          properties:
            requester: { type: string }
            ids: { type: array, items: { type: string } }
        heir: { type: string, format: byte, description: "In a sweep of the whole group, the successor's chain code and witness script." }
        approved_by: { type: array, items: { type: string } }
    Sum:
      type: object
      description: A number of requests, and their satoshis.
      required: [requests, amount]
      properties:
        requests: { type: integer, format: int64 }
        amount: { type: integer, format: int64 }
    Policy:
      type: object
      description: A limit of 0 means none. With no max_coins there are no merges, and merge_fee_rate is 0.
      required: [requesters, max_amount, min_amount, volume_limit, volume_window_ms, allow, deny, min_fee_rate, max_fee_rate, max_fee_percent, share_up_to, share_wait_ms]
      properties:
        requesters:
          type: array
          items:
            type: object
            required: [name, key]
            properties:
              name: { type: string }
              key: { type: string }
              max_amount: { type: integer, format: int64 }
              volume_limit: { type: integer, format: int64, description: "Of the amounts admitted within the policy's window, without fees." }
              allow: { type: array, items: { type: string } }
        readers:
          type: array
          description: They may read and audit the whole treasury, and nothing else.
          items: { type: object, required: [name, key], properties: { name: { type: string }, key: { type: string } } }
        review_above: { type: integer, format: int64, description: A larger withdrawal is pending first. }
        approvals: { type: integer, description: How many let a pending request be paid. }
        delay_ms: { type: integer, format: int64, description: After this it is paid without them. }
        expiry_ms: { type: integer, format: int64, default: 86400000, description: "If there is no delay, it is refused after this." }
        approvers:
          type: array
          description: Absent if the operators approve.
          items: { type: object, required: [name, key], properties: { name: { type: string }, key: { type: string } } }
        exempt: { type: array, items: { type: string }, description: "Addresses that no largest amount, volume limit or review applies to. The fees of payments to them count as volume." }
        if_short: { type: string, enum: [retry], description: "As in a batch, for every batch." }
        screen_deposits: { type: boolean, description: "A deposit from outside is frozen, until an approver releases it." }
        releasers: { type: array, description: "In place of `approvers`, if no withdrawal is reviewed.", items: { type: object, properties: { name: { type: string }, key: { type: string } } } }
        max_amount: { type: integer, format: int64 }
        min_amount: { type: integer, format: int64 }
        volume_limit: { type: integer, format: int64 }
        volume_window_ms: { type: integer, format: int64 }
        allow: { type: array, items: { type: string }, description: "Unless empty, the only addresses that may be paid." }
        deny: { type: array, items: { type: string } }
        min_fee_rate: { type: integer, format: int64 }
        max_fee_rate: { type: integer, format: int64 }
        max_coins: { type: integer, format: int64, description: "With more coins, the smallest are merged. Absent if none are." }
        merge_fee_rate: { type: integer, format: int64, description: The highest fee rate at which they are. }
        child_fee_budget: { type: integer, format: int64, default: 10000000, description: "On Bitcoin, the most that speeding up stuck payments may cost in any 144 blocks. 0 allows nothing." }
        max_fee_percent: { type: number, description: "The most that a request's fees may be of its amount, if that is more than a payment with four inputs costs." }
        share_up_to: { type: integer, description: "The most requests that one transaction pays. With 0, each has its own." }
        share_wait_ms: { type: integer, format: int64, description: How long a request waits for others to share its transaction. }
        share_backlog: { type: integer, description: "If present, requests share only while more than so many are admitted and not yet submitted." }
        addresses: { type: integer, format: int64, description: How many deposit addresses are watched. It only grows. }
    Holding:
      type: object
      required: [coins, amount]
      properties:
        coins: { type: integer, format: int64 }
        amount: { type: integer, format: int64 }

    Stall:
      type: object
      required: [cause, reason]
      properties:
        cause: { type: string, example: no-ledger, description: docs/runbook.md lists the causes. More may be added. }
        reason: { type: string, description: For people. }

    Health:
      type: object
      required: [member, phase, ready, signing, ledger_connected, paused, round, epoch, ledger_position, time_ms, plan_version, peers]
      properties:
        member: { type: integer }
        phase: { type: string, example: ready }
        detail: { type: string }
        ready: { type: boolean, description: "The signer takes calls, and is level with its group. Payments may still be stalled." }
        stalls:
          type: array
          description: What keeps payments from going through. Absent if nothing does.
          items: { $ref: "#/components/schemas/Stall" }
        other_stalls:
          type: array
          description: "For an operator's credential for the whole group: each cause that stalls some treasuries after the first."
          items: { $ref: "#/components/schemas/Stall" }
        delays:
          type: array
          description: "For an operator's credential for the whole group: what holds up some money in any treasury, while the rest is paid."
          items: { $ref: "#/components/schemas/Stall" }
        signing: { type: boolean }
        ledger_connected: { type: boolean }
        paused: { type: boolean }
        era: { type: integer, format: int64, description: Absent in the first. }
        round: { type: integer, format: int64 }
        epoch: { type: integer, format: int64 }
        ledger_position: { type: integer, format: int64, description: Ledger entries applied as of that epoch. }
        time_ms: { type: integer, format: int64, description: "The group's time as of that epoch, in Unix milliseconds. It stands still while the group is idle." }
        plan_version: { type: integer, description: Of the rules by which the group plans. }
        damaged_segments: { type: integer, description: Of the signer's state on its disk. They wait for a peer's copy. Absent if there are none. }
        scrubbed_ms: { type: integer, format: int64, description: "When the signer last finished checking its whole state, in Unix milliseconds. Absent until it has." }
        vector_signing: { type: boolean, description: Whether the signer uses vector signing. Absent if it doesn't. }
        disk_warning: { type: string, description: "For people: its disk is slow, short of room, or holds its backup too. Absent otherwise." }
        stalled_wallets: { type: integer, default: 0, description: "How many of the first wallets have too few holders at work. Payments do without their coins meanwhile." }
        written_off: { $ref: "#/components/schemas/Holding", description: "For an operator's key: the coins that the group has given up with old wallets." }
        uncredited: { $ref: "#/components/schemas/Holding", description: "For an operator's key: the deposits to wallets that were closed by then." }
        closure_awaits: { type: string, enum: [over_sum, frozen, write_off, in_flight], description: "For an operator's key: what keeps the wallets open that the operators have voted to close." }
        wallet_warning: { type: string, description: "For people: it lacks a wallet key, or a new wallet waits for its ledger." }
        missing_wallets: { type: array, items: { type: integer }, description: "The open wallets whose key the signer should have, and has not loaded." }
        moves:
          type: object
          description: "For an operator's key, once there has been a vote to move old coins. The budget is all zeros while they are stopped."
          required: [budget, spent, moved, unconfirmed, fees]
          properties:
            budget: { $ref: "#/components/schemas/MoveBudget" }
            spent: { type: integer, format: int64, description: The fees of the last 24 hours. }
            fees: { type: integer, format: int64, description: The fees of all moves. }
            moved: { type: object, description: The coins that all moves have taken., required: [coins, amount], properties: { coins: { type: integer, format: int64 }, amount: { type: integer, format: int64 } } }
            unconfirmed: { type: object, description: The part of those that the ledger has yet to confirm., required: [coins, amount], properties: { coins: { type: integer, format: int64 }, amount: { type: integer, format: int64 } } }
            waits: { type: string, description: "What the next move waits for: `paused`, `era`, `holders`, `fee_rate`, `budget`, `ledger` or `coins`." }
        wallets:
          type: array
          description: "For an operator's key, once there are several: what all treasuries have in each of the group's wallets, by number, without the coins that a transaction is about to spend."
          items: { $ref: "#/components/schemas/Holding" }
        signing_alarm: { type: string, description: "Why a check of its own signatures failed, for people. It goes on signing, with libsecp256k1 alone. Absent if none has." }
        peers:
          type: array
          items:
            type: object
            required: [name, connected, lag]
            properties:
              name: { type: string }
              connected: { type: boolean }
              keyless: { type: boolean, description: "The member lacks its seat's key of some wallet, and can't spend those coins." }
              lag: { type: integer, format: int64, description: In rounds. }
              problem: { type: string }
              neglects:
                type: array
                description: The duties with which the member is overdue, though it is connected. docs/runbook.md lists them.
                items: { type: string, example: blocks }
              plan_version: { type: integer, description: "The latest rules that the member's program knows, by its last ordered block." }
