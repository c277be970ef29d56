# /etc/twinsurge/node.yaml. Any flag of "twinsurge node" can go here.
name: east-1
region: east
cluster: "" # fill in what "twinsurge init --new-name" printed, the same on every node
domain: rack-a
advertise: east-1.example.com
listen: ":7600"
peer-listen: ":7601"
etcd-listen: ":7602"
join: [east-1.example.com:7601, east-2.example.com:7601, east-3.example.com:7601]
twin: [west-1.example.com:7601, west-2.example.com:7601, west-3.example.com:7601]
witness: witness.example.com:7601 # leave it out if there is none
data-dir: /var/lib/twinsurge
certs: /etc/twinsurge
