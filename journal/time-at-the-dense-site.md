# Where the time goes at the dense site

## The question

One machine can run one set at full size, or many sets without load. It cannot show whether 36 gateways, 174 sets and 2,000 clients keep the
goodput and the holders of one set, nor what the last machines wait for. That needs 36 storage hosts and enough client hosts.
