# promtool test rules alerts_test.yml
# Each alert is quiet at the tenth minute, and fires at the twentieth.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="quorate"}', values: 1x10 0x10}
      - {series: 'quorate_ready', values: 1x20}
    alert_rule_test:
      - {alertname: QuorateSignerDown, eval_time: 10m}
      - alertname: QuorateSignerDown
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical, job: quorate}, exp_annotations: {summary: "A signer is dead, or out of reach"}}]
  - interval: 1m
    input_series: # a back end's, until it is told to scrape a signer that gives no metrics
      - {series: 'up{job="quorate-gateway"}', values: 1x20}
      - {series: 'up{job="quorate"}', values: _x11 1x10}
    alert_rule_test:
      - {alertname: QuorateSignerDown, eval_time: 10m}
      - alertname: QuorateSignerDown
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "A signer is dead, or out of reach"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_stalled_treasuries{cause="no-funds"}', values: 0x10 1x10}
      - {series: 'quorate_paused_treasuries', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: QuorateTreasuryStalled, eval_time: 10m}
      - {alertname: QuorateTreasuryPaused, eval_time: 10m}
      - alertname: QuorateTreasuryStalled
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical, cause: no-funds}, exp_annotations: {summary: "A treasury other than the first can't pay"}}]
      - alertname: QuorateTreasuryPaused
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A treasury is paused"}}]
  # This one takes hours. It is quiet for an old sum, also after a restart, and again an hour after a payment.
  - interval: 1m
    input_series:
      - {series: 'quorate_uncredited_satoshis', values: 500x60 0 500x100 900x100}
    alert_rule_test:
      - {alertname: QuoratePaymentUncredited, eval_time: 121m}
      - alertname: QuoratePaymentUncredited
        eval_time: 170m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Someone has paid a closed wallet within the last hour"}}]
      - {alertname: QuoratePaymentUncredited, eval_time: 240m}
  - interval: 1m
    input_series:
      - {series: 'quorate_peer_connected{peer="bo"}', values: 1x3 0 0 1x4 0x10}
    alert_rule_test:
      - {alertname: QuoratePeerNotHeard, eval_time: 10m}
      - alertname: QuoratePeerNotHeard
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, peer: bo}, exp_annotations: {summary: "Another operator's signer is not heard"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_ready', values: 0 0 1x8 0x10}
    alert_rule_test:
      - {alertname: QuorateSignerNotReady, eval_time: 10m}
      - alertname: QuorateSignerNotReady
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A signer is not serving"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_stalled{cause="no-quorum"}', values: 0x10 1x10}
      - {series: 'quorate_stalled{cause="closed"}', values: 1x20}
      - {series: 'quorate_stalled{cause="unbacked"}', values: 1x20}
    alert_rule_test:
      - {alertname: QuoratePaymentsStalled, eval_time: 10m}
      - alertname: QuoratePaymentsStalled
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical, cause: no-quorum}, exp_annotations: {summary: "Payments can't go through"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_stalled{cause="unbacked"}', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: QuorateBackupBehind, eval_time: 10m}
      - alertname: QuorateBackupBehind
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, cause: unbacked}, exp_annotations: {summary: "A backup is not current"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_peer_can_sign{peer="ada"}', values: 1x20}
      - {series: 'quorate_peer_can_sign{peer="bo"}', values: 1x20}
      - {series: 'quorate_peer_can_sign{peer="cy"}', values: 1x10 0x10}
      - {series: 'quorate_threshold', values: 2x20}
    alert_rule_test:
      - {alertname: QuorateNoFailureToSpare, eval_time: 10m}
      - alertname: QuorateNoFailureToSpare
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "One more failure would stop the group"}}]
  # This one takes hours. It is quiet for a payment after an idle spell, and when Prometheus has just begun to scrape.
  - interval: 1m
    input_series:
      - {series: 'quorate_templates_in_flight{group="idle"}', values: 0x179 1x130}
      - {series: 'quorate_requests_total{group="idle",status="confirmed"}', values: 7x310}
      - {series: 'quorate_templates_in_flight{group="new"}', values: _x179 1x2}
      - {series: 'quorate_requests_total{group="new",status="confirmed"}', values: _x179 7x2}
    alert_rule_test:
      - {alertname: QuorateNothingConfirms, eval_time: 181m}
      - alertname: QuorateNothingConfirms
        eval_time: 305m
        exp_alerts: [{exp_labels: {severity: warning, group: idle}, exp_annotations: {summary: "The ledger confirms nothing"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_peer_neglects{peer="bo",duty="signatures"}', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: QuoratePeerNeglects, eval_time: 10m}
      - alertname: QuoratePeerNeglects
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, peer: bo, duty: signatures}, exp_annotations: {summary: "A member is up, and not doing its part"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_disk_low', values: 0x20}
      - {series: 'quorate_backup_disk_low', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: QuorateDiskLow, eval_time: 10m}
      - alertname: QuorateDiskLow
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A disk is nearly full, or will be within a week"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_disk_slow', values: 0x8 1 1 1x10}
    alert_rule_test:
      - {alertname: QuorateDiskSlow, eval_time: 10m}
      - alertname: QuorateDiskSlow
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A disk is slow, or hangs"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_repaired_segments_total', values: 0x12 1x8}
    alert_rule_test:
      - {alertname: QuorateDiskDamaged, eval_time: 10m}
      - alertname: QuorateDiskDamaged
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A disk is going bad"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_signing_alarm', values: 0x19 1}
    alert_rule_test:
      - {alertname: QuorateWrongSignature, eval_time: 10m}
      - alertname: QuorateWrongSignature
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "A signer made a wrong signature, and held it back"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_peer_twins{peer="bo"}', values: 0x19 1}
    alert_rule_test:
      - {alertname: QuoratePeerSignedTwice, eval_time: 10m}
      - alertname: QuoratePeerSignedTwice
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical, peer: bo}, exp_annotations: {summary: "A member signed twice"}}]
  - interval: 1m
    input_series: # in the busy group each is released within two minutes
      - {series: 'quorate_oldest_frozen_time_seconds{group="slow"}', values: 0x2 150x18}
      - {series: 'quorate_oldest_frozen_time_seconds{group="busy"}', values: 0x2 60+60x18}
      - {series: 'quorate_oldest_frozen_time_seconds{group="idle"}', values: 0x20}
    alert_rule_test:
      - {alertname: QuorateDepositFrozen, eval_time: 10m}
      - alertname: QuorateDepositFrozen
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, group: slow}, exp_annotations: {summary: "A frozen deposit has waited for a quarter of an hour"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_certificate_expiry_time_seconds{listener="api"}', values: 1210500x20}
    alert_rule_test:
      - {alertname: QuorateCertificateExpires, eval_time: 10m}
      - alertname: QuorateCertificateExpires
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, listener: api}, exp_annotations: {summary: "A certificate expires within two weeks"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_ledger_connected', values: 1x10 0x10}
    alert_rule_test:
      - {alertname: QuorateLedgerOutOfReach, eval_time: 10m}
      - alertname: QuorateLedgerOutOfReach
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "The ledger is out of reach"}}]
  - interval: 1m
    input_series:
      - {series: 'up{job="quorate-gateway"}', values: 1x20}
      - {series: 'quorate_gateway_group_reached', values: 1x10 0x10}
    alert_rule_test:
      - {alertname: QuorateGatewayDown, eval_time: 10m}
      - alertname: QuorateGatewayDown
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "A gateway is dead, or can't reach its group"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_gateway_group_cursor', values: 100+100x20}
      - {series: 'quorate_gateway_webhook_cursor', values: 90+100x7 790x13}
    alert_rule_test:
      - {alertname: QuorateWebhooksHeldUp, eval_time: 10m}
      - alertname: QuorateWebhooksHeldUp
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A back end isn't getting its webhooks"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_wallet_stalled{wallet="0"}', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: QuorateOldWalletStalled, eval_time: 10m}
      - alertname: QuorateOldWalletStalled
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, wallet: "0"}, exp_annotations: {summary: "Too few signers with an old wallet's keys are at work"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_wallet_key_missing{wallet="1"}', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: QuorateWalletKeyMissing, eval_time: 10m}
      - alertname: QuorateWalletKeyMissing
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, wallet: "1"}, exp_annotations: {summary: "A signer has not loaded one of its wallet keys"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_oldest_unconfirmed_time_seconds{group="stuck"}', values: 60x300}
      - {series: 'quorate_oldest_unconfirmed_time_seconds{group="busy"}', values: 1+60x300}
      - {series: 'quorate_oldest_unconfirmed_time_seconds{group="idle"}', values: 0x300}
    alert_rule_test:
      - {alertname: QuorateTransactionStuck, eval_time: 3h}
      - alertname: QuorateTransactionStuck
        eval_time: 5h
        exp_alerts: [{exp_labels: {severity: warning, group: stuck}, exp_annotations: {summary: "A transaction has been unconfirmed for four hours"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_held_requests{group="open"}', values: 1x20}
      - {series: 'quorate_stalled{group="open",cause="closed"}', values: 0x20}
      - {series: 'quorate_held_requests{group="closed"}', values: 1x20}
      - {series: 'quorate_stalled{group="closed",cause="closed"}', values: 1x20}
    alert_rule_test:
      - {alertname: QuorateRequestsHeld, eval_time: 10m}
      - alertname: QuorateRequestsHeld
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: warning, group: open}, exp_annotations: {summary: "Admitted requests are held, and not paid"}}]
  - interval: 1m
    input_series:
      - {series: 'quorate_moves_waiting{group="dear",reason="fee_rate"}', values: 1x1500}
      - {series: 'quorate_moves_waiting{group="dear",reason="era"}', values: 0x1500}
      - {series: 'quorate_moves_waiting{group="thrifty",reason="budget"}', values: 1x1500}
    alert_rule_test:
      - {alertname: QuorateMovesWait, eval_time: 23h}
      - alertname: QuorateMovesWait
        eval_time: 25h
        exp_alerts: [{exp_labels: {severity: warning, group: dear, reason: fee_rate}, exp_annotations: {summary: "No old coin has been moved for a day"}}]
