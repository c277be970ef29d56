"""Caps and the policy."""

import dataclasses
import math

from evidence import *
from targets import DEFAULT_RULE
from world import *


@dataclasses.dataclass
class Cap:
    max: int
    scope: dict
    sent: float
    may_end: float  # when a lift was first sent, or the cap runs out
    gone: float  # by when neither region may go by it
    acks: list = dataclasses.field(default_factory=list)
    lifted: bool = False


class Steering:
    def __init__(self, record):
        self.caps = {}
        for row in sorted(record.answered["cap"] + record.failed["cap"], key=lambda row: row["t0"]):
            asked, until = row["cap"], row["cap"].get("until_ms", math.inf)
            cap = self.caps.setdefault(asked["id"], Cap(tenths(asked["max"]), asked, row["t0"], until - SKEW_MS, record.settled(until)))
            if row["status"] == 200 and record.owed(row):
                cap.acks.append(row)
        for row in record.answered["lift"] + record.failed["lift"]:
            cap = self.caps[row["id"]]
            cap.may_end = min(cap.may_end, row["t0"])
            if row["status"] == 200 and record.owed(row):
                cap.lifted, cap.gone = True, record.settled(row["t1"])

        # A policy that got no answer has its version in the audit trail, if it was stored.
        asked = {row["policy"]["request_id"]: row for row in record.answered["policy"] + record.failed["policy"] if row.get("reason") != "conflict"}
        listed = [policy for row in record.answered["policies"] for policy in row["body"]["policies"]] + [row["body"] for row in record.answered["policy"]]
        self.policies = {int(policy["version"]): asked[policy["request_id"]] for policy in listed if policy["request_id"] in asked}
        self.policy_acks = [row for row in record.answered["policy"] if record.owed(row)]
        self.commits = [(int(ack["body"]["commit_ms"]), int(ack["body"]["version"])) for ack in self.policy_acks]
        self.rules = {}

    def rule(self, cell, version):
        if (cell, version) not in self.rules:
            self.rules[cell, version] = self.match(cell, version)
        return self.rules[cell, version]

    def obeyed(self, region, when):
        """The highest version that the region had taken 2 s before, which binds it also in a cut."""
        return max((int(ack["body"]["version"]) for ack in self.policy_acks if ack["region"] == region and ack["t1"] + 2000 <= when), default=0)

    def rules_possible(self, cell, watermark, by, obeyed=0):
        least = max([obeyed] + [version for commit, version in self.commits if commit <= watermark])
        return {self.rule(cell, version) for version in [least] + [version for version, row in self.policies.items() if version > least and row["t0"] <= by]}

    def match(self, cell, version):
        if version and version not in self.policies:
            return None
        for rule in self.policies[version]["policy"]["rules"] if version else ():
            if covers(rule, cell):
                forms = dict(max=tenths, step=tenths, deadband=tenths, weights=tuple, cushion=int, target=str, smoothing=float)
                return DEFAULT_RULE._replace(**{name: form(rule[name]) for name, form in forms.items() if name in rule})
        return DEFAULT_RULE

    def cap_covers(self, name, cell):
        return name in self.caps and covers(self.caps[name].scope, cell)

    def caps_possible(self, cell, start, stop):
        return [cap.max for cap in self.caps.values() if cap.sent <= stop and start <= cap.gone and covers(cap.scope, cell)]


def check_obeyed(record, tally, name, steering):
    if name not in STEERED:
        return
    caps = [cap for cap in steering.caps.values() if covers(cap.scope, name)]
    maxima = [(version, row["t0"], steering.rule(name, version).max) for version, row in steering.policies.items()]
    made_in = {(p.version, p.published): p.epoch for p in sorted(record.prices[name], key=lambda p: -p.epoch)}
    for p in record.prices[name]:
        if p.via not in ("prices", "stream"):
            continue
        for cap in caps:
            for ack in cap.acks if cap.sent < p.t1 < cap.may_end else ():
                if p.watermark >= int(ack["body"]["commit_ms"]):
                    tally.check("cap", p.value <= cap.max, p.t1, name, ack["body"], p)
                if p.via == "prices" and p.owner == ack["region"] and p.t0 > ack["t1"] + 2000:
                    tally.check("cap_in_time", p.value <= cap.max, p.t1, name, ack["body"], p)
        if p.via == "prices" and (least := steering.obeyed(p.owner, p.t0)):
            highest = max(most for version, sent, most in maxima if version >= least and sent <= p.t1)
            tally.check("max_in_time", p.value <= highest, p.t1, name, "2 s after version", least, "with a max of", highest, p)
        if least := max((version for commit, version in steering.commits if commit <= p.watermark), default=0):
            highest = max((most for version, sent, most in maxima if version >= least and sent <= p.t1), default=0)
            # A publication that is dated after its watermark was made from those very inputs, unless a later owner gives it again.
            fresh = p.via == "stream" and p.watermark <= p.published and p.epoch == made_in[p.version, p.published]
            tally.check("policy", p.value <= highest and (not fresh or p.policy >= least), p.t1, name, "after version", least, "with a max of", highest, p)


def check_kept(record, tally, steering):
    end, by_version, by_parent = record.run["end"], {}, {}
    for row in steering.policy_acks:
        for seen, key in (by_version, row["body"]["version"]), (by_parent, (row["region"], row["policy"]["if_version"])):
            first = seen.setdefault(key, row)
            tally.check("policy_conflict", first is row, row["t1"], first["body"], row["body"])
    caps = {row["node"]: {cap["id"]: cap for cap in row["body"]["caps"]} for row in record.answered["caps"]}
    policies = {row["node"]: row["body"]["policies"] for row in record.answered["policies"]}
    for listings in caps, policies:
        for node in record.run["nodes"]:
            tally.check("steering_same", node["name"] in listings and listings[node["name"]] == next(iter(listings.values())), end, node["name"], "lists other caps or policies")
    for node, listed in caps.items():
        for name, cap in steering.caps.items():
            if cap.acks:
                got = listed.get(name)
                same = got and (tenths(got["max"]), sorted(got["areas"]), got["product"]) == (cap.max, sorted(cap.scope["areas"]), cap.scope.get("product", "")) and got["set_by"]
                tally.check("steering_kept", same and (int(got["lifted_ms"]) or not cap.lifted), end, node, name, "lifted:", cap.lifted, got)
    for node, listed in policies.items():
        versions = [int(policy["version"]) for policy in listed]
        missing = set(map(int, by_version)) - set(versions)
        tally.check("steering_kept", not missing and versions[:1] == sorted(versions)[-1:], end, node, "lacks", missing, "and goes by", versions[:1])
