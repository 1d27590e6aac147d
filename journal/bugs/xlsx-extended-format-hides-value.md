# A conditional format in a sheet's extension list hid a value

**Found by** an independent tester (a model), with a workbook that it wrote as XML.

**How it showed.** The sheet showed an empty `destination`, and the import narrowed the ban to the hidden one.

**Cause.** A format whose formula refers to another sheet is stored with its range as an element, and with its number format inline. The parser read only the attributes.

**Fix.** It reads both forms.

**Test.** `RuleWorkbookTest.rejectsNumberThatAFormatOfTheExtensionListMayHide`.
