# The settings of this widecore node. /usr/share/doc/widecore/docs/manual/configuration.md lists
# all of them, and `widecore server --config FILE --print-config` checks a file.

data_directory: /var/lib/widecore

# One core for each listed CPU; the default is all CPUs. The memory is allocated at start.
#cpus: 2-31
#auxiliary_cpus: 0-1
memory_per_core: 1G

# As it stands, this is a cluster of one node that only this machine can reach. For a cluster of
# several machines, set the following before the first start.

# Equal on all nodes.
#cluster_name: features
# Once all seeds of a new cluster run, run `widecore admin found-cluster` on the lowest one.
#seeds: [10.0.0.1, 10.0.0.2, 10.0.0.3]

# A node saves its cluster's id in /var/lib/widecore-identity/cluster_id, and then never founds or
# joins another cluster. Give a machine that replaces a seed the id from `widecore admin status`.
#cluster_id: 5b1f0c7e-3a52-4d69-9c41-7e2d8a6f40b3

# Different on each node.
#listen_address: 10.0.0.1
#rack: rack1

# Required on any address but loopback. Each file has one line, the group widecore and mode 0640.
#superuser_password_file: /etc/widecore/password
#cluster_secret_file: /etc/widecore/secret

# Encryption. The certificate must name listen_address or host_id.
#cql_tls: true
#http_tls: true
#internode_tls: true
#tls_certificate_file: /etc/widecore/node.pem
#tls_key_file: /etc/widecore/node.key
#tls_ca_file: /etc/widecore/ca.pem
