# Bug 1161: fields that `Connection` names were passed on

**Found by** a reviewer (a model).

**How it showed.** By reading: a field that a program or site had marked for one hop went on to the other end.

**Cause.** The proxy dropped only a fixed list of fields.

**Fix.** It drops the named ones too, but for `Content-Length` and `Transfer-Encoding`. A body passes as it came, and without those its reader would end it elsewhere.

**Test.** `Forwarder.PassesNoFieldThatConnectionNamesButTheBodysFraming`.
