# Webhooks of a hung host stopped other hosts' mirrors

**Found by** a model that tested mirroring.

**How it showed.** One host's ssh hung while it went on sending webhooks. Another host's mirror got no commit.

**Cause.** Polls had a share for each host, and webhooks' jobs didn't. A job that waited for a slot also kept its repository from being polled.

**Fix.** Webhooks' jobs have shares too, and a host's ssh and web count apart.

**Tests.** `TestWebhooksOfAHostWhoseSSHHangsHoldUpNoOther`.

**Cost.** Up to four times as many webhooks' jobs run at once, if they are of four hosts.
