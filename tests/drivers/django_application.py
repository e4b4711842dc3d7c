"""Runs Django's migrations and usual queries in the schema django_test of the server in the PG* variables."""

import io
import os

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, models, transaction

settings.configure(
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            "NAME": os.environ["PGDATABASE"],
            "OPTIONS": {"options": "-c search_path=django_test"},
        }
    },
    INSTALLED_APPS=["django.contrib.contenttypes"],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    USE_TZ=True,
)
django.setup()


class Account(models.Model):
    name = models.CharField(max_length=20, unique=True)
    details = models.JSONField(default=dict)

    class Meta:
        app_label = "bank"


class Entry(models.Model):
    account = models.ForeignKey(Account, models.CASCADE)
    amount = models.IntegerField()

    class Meta:
        app_label = "bank"


call_command("migrate", verbosity=0)
with connection.schema_editor() as editor:
    editor.create_model(Account)
    editor.create_model(Entry)
accounts = [Account(name=name, details={"tier": len(name)}) for name in ("a", "bb")]
Account.objects.bulk_create(accounts)
Entry.objects.bulk_create(Entry(account=accounts[number % 2], amount=number) for number in range(5))

reviewer = models.ForeignKey(Account, models.SET_NULL, null=True)
reviewer.set_attributes_from_name("reviewer")
reviewer.model = Entry
with connection.schema_editor() as editor:
    editor.add_field(Entry, reviewer)
with connection.schema_editor() as editor:
    editor.remove_field(Entry, reviewer)

print([entry.amount for entry in Entry.objects.order_by("-amount").iterator(chunk_size=2)])
entries = Entry.objects.filter(account__details__tier=2)
print(list(entries.values_list("account__name").annotate(models.Sum("amount"))))
print(Entry.objects.aggregate(models.Variance("amount")))
try:
    with transaction.atomic():
        Entry.objects.create(account_id=99, amount=1)
        connection.check_constraints()
        print("the deferred key was not checked")
except IntegrityError:
    print("refused")
description = io.StringIO()
call_command("inspectdb", "bank_entry", stdout=description)
print([line.strip() for line in description.getvalue().splitlines() if " = models." in line])
