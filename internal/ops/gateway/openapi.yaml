openapi: 3.0.3
info:
  title: Quorate gateway
  version: "1"
  description: |
    Pay withdrawals, each exactly once, and follow deposits. The gateway has checked every answer
    against a receipt, or against enough signers to include an honest one. Amounts are whole satoshis.

    After no answer, or an error that is not `final`, send the same withdrawal under the same id, to
    any gateway. Only the status `refused` says that an id will never be paid.

    `treasuries/{treasury}/` can be left out of any path, for the treasury that the gateway was started with.
    Unknown query parameters and unknown fields are refused. Answers may gain fields.
servers:
  - url: http://127.0.0.1:7800
security:
  - token: []
paths:
  /v1/treasuries/{treasury}/withdrawals:
    parameters: &common
      - $ref: "#/components/parameters/treasury"
      - $ref: "#/components/parameters/timeout_ms"
    post:
      operationId: withdraw
      summary: Submit withdrawals
      description: A bad item gets an `error` in its result and disturbs no other. Each treasury judges its withdrawals in the order given. The body is at most 256 KiB.
      parameters:
        - name: wait
          in: query
          description: Hold the answer until every live request has this status or a later one. By default it comes at the acknowledgement.
          schema: { type: string, enum: [pending, received, committed, submitted, confirmed] }
        - { name: itemize, in: query, description: "Add fees and times, which takes one more look-up.", schema: { type: boolean, default: false } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [withdrawals]
              properties:
                withdrawals: { type: array, minItems: 1, maxItems: 1000, items: { oneOf: [{ $ref: "#/components/schemas/Withdrawal" }, { $ref: "#/components/schemas/Bump" }] } }
                if_short: { type: string, enum: [retry], description: "A lack of funds records nothing, and is answered with `short_of_funds`." }
      responses: &results
        "200": { $ref: "#/components/responses/Results" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: list
      summary: List requests
      parameters:
        - { name: status, in: query, schema: { type: string, enum: [pending, received, committed, submitted, confirmed, refused] } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - { name: since, in: query, description: "Only those received then or later. Those with no `received_at` are listed too, unless they are known to be earlier.", schema: { $ref: "#/components/schemas/Moment" } }
        - { name: order, in: query, schema: { type: string, enum: [oldest, newest], default: oldest } }
        - $ref: "#/components/parameters/requester"
      responses:
        "200":
          description: A page. It may be short or empty while `more` is true.
          content:
            application/json:
              schema:
                type: object
                required: [results, next, more]
                properties:
                  results: { type: array, items: { $ref: "#/components/schemas/Result" } }
                  next: { type: integer, format: int64 }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/status:
    parameters: *common
    get:
      operationId: status
      summary: Read the status of a few ids
      parameters:
        - { name: id, in: query, required: true, schema: { type: array, minItems: 1, maxItems: 1000, items: { $ref: "#/components/schemas/ID" } } }
        - $ref: "#/components/parameters/requester"
        - &confirmations { name: confirmations, in: query, description: "Give each `submitted` result its `confirmations`, as `unconfirmed` counts them.", schema: { type: boolean, default: false } }
      responses: *results
    post:
      operationId: statuses
      summary: Read the status of many ids
      parameters:
        - $ref: "#/components/parameters/requester"
        - *confirmations
      requestBody: &ids
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ids]
              properties:
                ids: { type: array, minItems: 1, maxItems: 1000, items: { $ref: "#/components/schemas/ID" } }
      responses: *results
  /v1/treasuries/{treasury}/cancel:
    parameters: *common
    post:
      operationId: cancel
      summary: Make sure that ids are never paid
      description: A result is `refused` if its id will never be paid, even if it was never sent. One that has its transaction has the error `too_late`.
      requestBody: *ids
      responses: *results
  /v1/treasuries/{treasury}/estimate:
    parameters: *common
    post:
      operationId: estimate
      summary: Estimate the fees of withdrawals, and send nothing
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
                    type: object
                    additionalProperties: false
                    required: [address, amount]
                    properties:
                      address: { type: string }
                      amount: { type: integer, format: int64 }
      responses:
        "200":
          description: One estimate for each, in order.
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
                        allowed: { type: boolean, description: False if it would be answered with `fee_limit` or has a refusal. }
                        refusal: { type: string, description: "The code with which the policy would refuse it. Unless that is volume_limit, it has no fee." }
                        uncounted: { type: boolean, description: "Its amount uses no volume, being exempt or pending." }
                        tight: { type: boolean, description: "The answer is for one batch with the rows that pass before it. It may be the opposite once those are paid." }
                        waits: { type: boolean, description: "Even in one batch, it is judged only after a review or a wait for coins." }
                        short: { type: boolean, description: The funds don't cover it. }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/unconfirmed:
    parameters: *common
    get:
      operationId: unconfirmed
      summary: List the deposits and payments that are not deep enough yet
      description: Never credit these. Enough signers' nodes have each to include an honest one's, but any can still be undone. It takes `all` too.
      responses:
        "200":
          description: The whole list. It is empty on the simulated ledger.
          content: { application/json: { schema: { $ref: "#/components/schemas/Unconfirmed" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/balance:
    parameters: *common
    get:
      operationId: balance
      summary: Read the treasury's money
      responses:
        "200":
          description: The figures count exactly the events up to `cursor`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Balance" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/addresses:
    parameters: *common
    get:
      operationId: addresses
      summary: Derive deposit addresses in the group's present wallet
      description: |
        An index gets another address when the operators change the wallet. Its earlier ones are still credited, until their wallet is closed.
        So ask each time that you show an address, and store every address that you have shown.

        It fails with `not_found` if the group doesn't watch them all, and with `closed` if the treasury has closed.
      parameters:
        - { name: index, in: query, required: true, description: Of the first., schema: { type: integer, format: int64, minimum: 1 } }
        - { name: count, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 1 } }
      responses:
        "200":
          description: The addresses, by rising index.
          content:
            application/json:
              schema:
                type: object
                required: [addresses]
                properties:
                  addresses:
                    type: array
                    items:
                      type: object
                      required: [address_index, address]
                      properties:
                        treasury: { $ref: "#/components/schemas/Number" }
                        address_index: { type: integer, format: int64 }
                        wallet: { type: integer, default: 0, description: The number of the wallet. The founders' is 0. }
                        address: { type: string }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/deposits:
    parameters: *common
    get:
      operationId: deposits
      summary: List deposits, oldest first
      parameters:
        - $ref: "#/components/parameters/after"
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
    parameters: *common
    get:
      operationId: screened
      summary: List the deposits that were ever frozen, oldest first
      description: Never credit these. One that is released comes as a deposit too.
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - { name: coin, in: query, description: "Only the one with this coin, as TXID:INDEX.", schema: { type: string } }
      responses:
        "200":
          description: A page. It may be short while `more` is true.
          content: { application/json: { schema: { $ref: "#/components/schemas/Screened" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/uncredited:
    parameters: *common
    get:
      operationId: uncredited
      summary: List the payments to closed wallets, oldest first
      description: Never credit these as deposits, since the treasury doesn't get them. At `all`, it covers each treasury that the key may read.
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - { name: set_aside, in: query, description: "List those that wait for a closing to end instead. They are credited if it is cancelled.", schema: { type: boolean, default: false } }
      responses:
        "200":
          description: A page. It may be short or empty while `more` is true.
          content: { application/json: { schema: { $ref: "#/components/schemas/Uncredited" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/release:
    parameters: *common
    post:
      operationId: release
      summary: Let a frozen deposit into the funds
      description: The gateway's key must be an approver's. It answers once the deposit is credited, and is safe to repeat. The error is `too_late` if the operators have voted to send the coin back.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [coin]
              properties:
                coin: { type: string, description: "TXID:INDEX" }
      responses:
        "200":
          description: The deposit, with the status `released`.
          content: { application/json: { schema: { $ref: "#/components/schemas/ScreenedDeposit" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/events:
    parameters: *common
    get:
      operationId: events
      summary: Stream events
      description: It takes `all` too. It ends with an error if the signers agree on nothing for `timeout_ms`.
      parameters:
        - { name: after, in: query, description: "A cursor or a sequence, or 0 for the beginning. The default is now.", schema: { type: integer, format: int64, minimum: 0 } }
        - { name: status, in: query, description: "A list such as `confirmed,refused`, or `none`.", schema: { type: string } }
        - { name: deposits, in: query, schema: { type: boolean, default: true } }
        - { name: transactions, in: query, schema: { type: boolean, default: false } }
        - { name: uncredited, in: query, schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/requester"
        - { name: without, in: query, description: "At `all`, the stream ends with `conflict` while a treasury has dropped the key. To pass over such treasuries, list them, as in `3,7`.", schema: { type: string } }
      responses:
        "200":
          description: One JSON object on each line. Every event has its `sequence`.
          content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/Event" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/treasuries:
    parameters: *common
    get:
      operationId: treasuries
      summary: List the treasuries that the key may read
      description: Only a gateway for `all` has it.
      parameters:
        - { name: from, in: query, description: The `next` of the page before., schema: { type: integer, format: int64, minimum: 0, default: 0 } }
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
  /v1/treasuries/{treasury}/rules:
    parameters: *common
    get:
      operationId: rules
      summary: Read the policy, and whether payouts are paused or the treasury has closed
      responses:
        "200":
          description: The rules in force.
          content: { application/json: { schema: { $ref: "#/components/schemas/Rules" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/rules/history:
    parameters: *common
    get:
      operationId: rulesHistory
      summary: List the changes of rules, oldest first
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page.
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
  /v1/treasuries/{treasury}/statement:
    parameters: *common
    get:
      operationId: statement
      summary: List a period's movements, from the opening balance to the closing one
      parameters:
        - { name: from, in: query, schema: { $ref: "#/components/schemas/Moment" } }
        - { name: to, in: query, description: It is not included., schema: { $ref: "#/components/schemas/Moment" } }
        - $ref: "#/components/parameters/after"
        - { name: until, in: query, description: "A cursor to end at, such as the `until` of the page before. The default is the present one.", schema: { type: integer, format: int64, minimum: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 } }
        - { name: format, in: query, schema: { type: string, enum: [json, csv], default: json } }
      responses:
        "200":
          description: A page. It may be short or empty while `more` is true.
          headers:
            Link: { description: "With CSV, the next page. Only the last has a `closing` row.", schema: { type: string } }
          content:
            application/json: { schema: { $ref: "#/components/schemas/Statement" } }
            text/csv: { schema: { type: string } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/treasuries/{treasury}/health:
    parameters: *common
    get:
      operationId: health
      summary: Say whether the group answers, and the back end takes webhooks
      responses:
        "200":
          description: Both do.
          content: { application/json: { schema: { $ref: "#/components/schemas/GatewayHealth" } } }
        "503":
          description: One doesn't.
          content: { application/json: { schema: { $ref: "#/components/schemas/GatewayHealth" } } }
        default: { $ref: "#/components/responses/Failure" }
  /v1/live:
    get:
      operationId: live
      summary: Say that the gateway takes calls, whatever the group and the back end do. It needs no token.
      security: []
      responses:
        "200":
          description: It does.
          content: { application/json: { schema: { type: object, required: [live], properties: { live: { type: boolean } } } } }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: The contents of the file `token` in the gateway's state folder. }
  parameters:
    treasury:
      name: treasury
      in: path
      required: true
      description: A treasury's number. `all` serves events, unconfirmed, treasuries, health, and withdrawals that each name their own.
      schema: { type: string, pattern: "^(0|[1-9][0-9]*|all)$" }
    timeout_ms:
      name: timeout_ms
      in: query
      description: How long the call may take. A withdrawal then has its acknowledgement, or an error that is not final. Looking up figures and rejections can add a second.
      schema: { type: integer, minimum: 1, maximum: 60000, default: 30000 }
    requester: { name: requester, in: query, description: "Whose requests, if the gateway's key may read everyone's. For events, a key that is no requester's must give a name or `*`.", schema: { type: string } }
    after: { name: after, in: query, description: The `next` of the page before., schema: { type: integer, format: int64, minimum: 0, default: 0 } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
  responses:
    Results:
      description: One result for each item or id, in order.
      content:
        application/json:
          schema:
            type: object
            required: [results]
            properties:
              results: { type: array, items: { $ref: "#/components/schemas/Result" } }
    Failure:
      description: The call failed as a whole. That says nothing of an earlier call with the same ids.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { $ref: "#/components/schemas/Error" }
  # The signers' schemas follow these, when the gateway serves this file.
  schemas:
    GatewayHealth:
      type: object
      required: [ready, problems, group, fingerprint]
      properties:
        ready: { type: boolean }
        problems: { type: array, items: { type: string } }
        stalls: { type: array, items: { type: string }, description: "Why enough signers say that payments stand still, such as `paused` or `no-ledger`. The gateway stays ready." }
        group: { type: string, description: Its address. }
        fingerprint: { type: string, description: Of its charter. }
        wallet: { type: integer, default: 0, description: "The number of the group's present wallet. When it rises, every index has a new address." }
        cursor: { type: integer, format: int64, description: The group's latest. }
        webhook_cursor: { type: integer, format: int64, description: "The back end has taken every event up to here, except those of `unlisted` treasuries." }
        unlisted: { type: array, items: { type: integer }, description: "Treasuries whose webhooks wait: they lack the key under the name that it had, or the back end rejects their next one." }
    UnconfirmedWebhook:
      type: object
      description: The body of a webhook that `--webhook-unconfirmed` asks for. Never credit it. It has no `sequence`, and is never in a batch.
      required: [id, type, data]
      properties:
        id: { type: string, description: "The same at every try, but not at another gateway." }
        type: { type: string, enum: [unconfirmed.seen, unconfirmed.dropped, unconfirmed.frozen] }
        data: { $ref: "#/components/schemas/UnconfirmedDeposit" }
    FrozenWebhook:
      type: object
      description: The body of a webhook that `--webhook-frozen` asks for. Never credit it. It has no `sequence`, and is never in a batch.
      required: [id, type, data]
      properties:
        id: { type: string, description: The same at every gateway and every try. }
        type: { type: string, enum: [screened.frozen] }
        data: { $ref: "#/components/schemas/ScreenedDeposit" }
    Webhook:
      type: object
      description: The body of a webhook, or one event of a batch.
      required: [id, type, sequence, data]
      properties:
        id: { type: string, description: "The same at every gateway and every try, and in the header `webhook-id`." }
        type: { type: string, description: "`deposit.confirmed`, `transaction.confirmed`, `uncredited.recorded`, `withdrawal.` and a status, or `batch`." }
        sequence: { type: integer, format: int64, description: The cursor just after it. }
        data:
          oneOf:
            - $ref: "#/components/schemas/Deposit"
            - $ref: "#/components/schemas/Transaction"
            - $ref: "#/components/schemas/UncreditedPayment"
            - $ref: "#/components/schemas/Result"
            - { type: array, items: { $ref: "#/components/schemas/Webhook" } }
